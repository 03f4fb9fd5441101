#include "expr/suggest.h"

#include <algorithm>
#include <cctype>
#include <format>
#include <numeric>
#include <ranges>

namespace corrow::expr {
namespace {

constexpr size_t kLongestQuote = 80;
constexpr size_t kMostListed = 40;

bool same_letter(char left, char right) {
  return std::tolower(static_cast<unsigned char>(left)) == std::tolower(static_cast<unsigned char>(right));
}

// Insertions, deletions, replacements and swaps of neighbours, whatever the case.
size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<size_t> older(to.size() + 1), old(to.size() + 1), row(to.size() + 1);
  std::ranges::iota(row, 0);
  for (size_t i = 1; i <= from.size(); ++i) {
    older.swap(old);
    old.swap(row);
    row[0] = i;
    for (size_t j = 1; j <= to.size(); ++j) {
      row[j] = std::min({old[j] + 1, row[j - 1] + 1, old[j - 1] + !same_letter(from[i - 1], to[j - 1])});
      if (i > 1 && j > 1 && same_letter(from[i - 1], to[j - 2]) && same_letter(from[i - 2], to[j - 1]))
        row[j] = std::min(row[j], older[j - 2] + 1);
    }
  }
  return row.back();
}

}  // namespace

std::string suggest(std::string_view word, const std::vector<std::string>& known, std::string_view plural) {
  if (known.empty()) return std::format("There are no {}.", plural);
  auto distance = [&](const std::string& name) { return edit_distance(word.substr(0, kLongestQuote), name); };
  const std::string& closest = *std::ranges::min_element(known, {}, distance);
  if (distance(closest) <= std::min<size_t>(word.size() / 2, 2))
    return std::format("Did you mean {}?", quote(closest));
  std::string list;
  for (const std::string& name : known | std::views::take(kMostListed))
    list += (list.empty() ? "" : ", ") + name;
  return std::format("The {} are: {}{}", plural, list, known.size() > kMostListed ? ", ..." : ".");
}

std::string quote(std::string_view text) {
  if (text.size() <= kLongestQuote) return std::format("`{}`", text);
  size_t end = kLongestQuote;
  while (end > 0 && continues_character(text[end])) --end;
  return std::format("`{}...`", text.substr(0, end));
}

}  // namespace corrow::expr
