#include "expr/lexer.h"

#include <algorithm>
#include <array>
#include <format>

#include "expr/suggest.h"

namespace corrow::expr {
namespace {

struct Spelling {
  std::string_view written;
  std::string_view meaning;
};

// Longest first.
constexpr auto kSymbols =
    std::to_array<std::string_view>({"**", "//", "<<", ">>", "<=", ">=", "==", "!=", "<", ">", "+", "-",
                                     "*",  "/",  "%",  "&",  "|",  "~",  "(",  ")",  "[", "]", ",", "."});
constexpr auto kSynonyms = std::to_array<Spelling>({{"&&", "and"},
                                                    {"||", "or"},
                                                    {"!=", "!="},
                                                    {"!", "not"},
                                                    {"\u2264", "<="},
                                                    {"\u2265", ">="},
                                                    {"\u2212", "-"}});
constexpr auto kMistakes = std::to_array<Spelling>({
    {"^", "`^` is a power in some languages and an exclusive or in others. Write `**` for a power."},
    {"=>", "`=>` is no comparison. Write `>=`."},
    {"=<", "`=<` is no comparison. Write `<=`."},
    {"=", "`=` is no comparison. Write `==`."},
    {"::", kNoPrefix},
    {"#", "a cut has no comments. Put this one outside the quotes."},
    {"'", "a cut has no text values. Write a column's name bare, or in `backticks`."},
    {"\"", "a cut has no text values. Write a column's name bare, or in `backticks`."},
});

// With those that text copied from a paper has between a number and its unit.
constexpr auto kSpaces =
    std::to_array<std::string_view>({" ", "\t", "\r", "\n", "\u00a0", "\u2009", "\u202f"});

bool is_digit(char c) { return c >= '0' && c <= '9'; }
bool is_letter(char c) { return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_'; }
bool is_word_part(char c) { return is_letter(c) || is_digit(c); }
bool is_digit_part(char c) { return is_digit(c) || c == '_'; }

size_t skip(std::string_view text, size_t at, bool (*belongs)(char)) {
  while (at < text.size() && belongs(text[at])) ++at;
  return at;
}

// Most tries end at the first byte, without a call.
bool starts_with(std::string_view text, std::string_view start) {
  return text.starts_with(start.front()) && text.starts_with(start);
}

size_t skip_spaces(std::string_view text, size_t at) {
  const auto is_next = [&](std::string_view space) { return starts_with(text.substr(at), space); };
  for (const std::string_view* space; (space = std::ranges::find_if(kSpaces, is_next)) != kSpaces.end();)
    at += space->size();
  return at;
}

size_t number_length(std::string_view text) {
  for (std::string_view prefix : {"0x", "0X", "0b", "0B"})
    if (starts_with(text, prefix)) return skip(text, 0, is_word_part);
  size_t end = skip(text, 0, is_digit_part);
  if (text.substr(end).starts_with('.')) end = skip(text, end + 1, is_digit_part);
  if (end + 1 >= text.size() || (text[end] != 'e' && text[end] != 'E')) return end;
  size_t power = end + 1 + (text[end + 1] == '+' || text[end + 1] == '-');
  size_t after = skip(text, power, is_digit);
  return after > power ? after : end;
}

// 0 unless `text` starts with a date since 1970, such as 2026-1-31 or 31/01/2026. `2048/4/2` is a quotient.
size_t date_length(std::string_view text) {
  const size_t first = skip(text, 0, is_digit);
  if (first == text.size() || (text[first] != '-' && text[first] != '/')) return 0;
  const size_t second = skip(text, first + 1, is_digit);
  if (second == text.size() || text[second] != text[first]) return 0;
  const size_t end = skip(text, second + 1, is_digit);
  if (second + 1 + number_length(text.substr(second + 1)) != end) return 0;
  std::string_view year = text.substr(0, first), other = text.substr(second + 1, end - second - 1);
  if (year.size() != 4) std::swap(year, other);
  auto is_day_or_month = [&](std::string_view digits) {
    return digits.size() == 2 ? "01" <= digits && digits <= "31" : digits.size() == 1 && text[first] == '-';
  };
  const bool is_date = year.size() == 4 && "1970" <= year && year <= "2099" && is_day_or_month(other) &&
                       is_day_or_month(text.substr(first + 1, second - first - 1));
  return is_date ? end : 0;
}

// 0 if `text` doesn't start with a word. The micro sign may start one, for units.
size_t word_length(std::string_view text) {
  if (text.starts_with("\u00b5") || text.starts_with("\u03bc")) return skip(text, 2, is_word_part);
  return is_letter(text.front()) ? skip(text, 0, is_word_part) : 0;
}

Token read_token(const std::shared_ptr<const Text>& source, uint32_t at) {
  using enum Token::Sort;
  std::string_view rest = std::string_view(source->text).substr(at);
  auto span = [&](size_t length) { return Span{source, at, static_cast<uint32_t>(at + length)}; };
  auto token = [&](Token::Sort sort, size_t length) {
    return Token{sort, rest.substr(0, length), span(length)};
  };

  if (const size_t length = date_length(rest))
    span(length).refuse(
        "an expression has no dates. Select them with the search's `times`, or write Unix time, such as "
        "`1767225600 s` for 2026-01-01. If this is arithmetic, put spaces in it.");
  if (is_digit(rest[0]) || (rest[0] == '.' && rest.size() > 1 && is_digit(rest[1])))
    return token(kNumber, number_length(rest));
  if (size_t length = word_length(rest)) {
    std::string_view word = rest.substr(0, length);
    return token(word == "and" || word == "or" || word == "not" ? kSymbol : kName, length);
  }
  if (rest[0] == '`') {
    size_t close = rest.find('`', 1);
    if (close == std::string_view::npos) span(1).refuse("this backtick is never closed.");
    return {kQuotedName, rest.substr(1, close - 1), span(close + 1)};
  }
  for (auto [written, meaning] : kSynonyms)
    if (starts_with(rest, written)) return {kSymbol, meaning, span(written.size())};
  for (std::string_view symbol : kSymbols)
    if (starts_with(rest, symbol)) return token(kSymbol, symbol.size());
  for (auto [written, advice] : kMistakes)
    if (rest.starts_with(written)) span(written.size()).refuse(advice);
  Span character = span(skip(rest, 1, continues_character));
  if (static_cast<unsigned char>(rest[0]) < ' ') character.refuse("remove this control character.");
  character.refuse(std::format("{} has no meaning in an expression.", quote(character.text())));
}

}  // namespace

std::vector<Token> tokenize(const std::shared_ptr<const Text>& source) {
  const std::string& text = source->text;
  if (text.size() > kMaxTextBytes)
    Span{source}.refuse(std::format("this has {} bytes, and the limit is {}.", text.size(), kMaxTextBytes));
  std::vector<Token> tokens;
  tokens.reserve(std::min<size_t>(text.size() + 1, 64));
  uint32_t end = 0;
  for (size_t at = 0; (at = skip_spaces(text, end)) < text.size();) {
    tokens.push_back(read_token(source, at));
    end = tokens.back().span.end;
  }
  tokens.push_back({Token::Sort::kEnd, "", {source, end, end}});
  return tokens;
}

}  // namespace corrow::expr
