#include "search/spec/entry.h"

#include <algorithm>
#include <cmath>

#include "base/error.h"
#include "expr/suggest.h"

namespace corrow {

using expr::quote;

void SpecEntry::refuse(std::string_view message) const {
  fail(Fault::kInput, "{}: {}", place_.empty() ? "search" : place_, message);
}

void SpecEntry::refuse_sort(std::string_view wanted) const {
  if (!given()) refuse(std::format("this is missing. It must be {}.", wanted));
  std::string found = json_->is_array() ? std::format("a list of {}", json_->size())
                      : json_->is_object()
                          ? "a table of keys"
                          : quote(json_->dump(-1, ' ', false, Json::error_handler_t::replace));
  refuse(std::format("this must be {}, not {}.", wanted, found));
}

SpecEntry SpecEntry::over(const Json& under) const {
  SpecEntry both = *this;
  both.under_ = under.is_null() ? nullptr : &under;
  return both;
}

void SpecEntry::allow(std::initializer_list<std::string_view> keys) const {
  if (!json_->is_object()) refuse_sort("a table of keys");
  if (under_) SpecEntry(*under_, place_).allow(keys);
  for (const auto& [key, value] : json_->items())
    if (!std::ranges::contains(keys, key))
      refuse(std::format("unknown key {}. {}", quote(key),
                         expr::suggest(key, {keys.begin(), keys.end()}, "keys")));
}

SpecEntry SpecEntry::operator[](const std::string& key) const {
  static const Json kNull;
  auto found = json_->find(key);
  if (found == json_->end() && under_) return SpecEntry(*under_, place_)[key];
  return {found == json_->end() ? kNull : *found, place_.empty() ? key : place_ + "." + key};
}

const Json& SpecEntry::list(size_t most) const {
  if (given() && !json_->is_array()) refuse_sort("a list");
  if (json_->size() > most)
    refuse(std::format("this has {} entries, and the limit is {}.", json_->size(), most));
  return *json_;
}

SpecEntry SpecEntry::item(size_t index) const {
  return {(*json_)[index], place_ + '[' + std::to_string(index) + ']'};
}

std::vector<SpecEntry> SpecEntry::items(size_t most) const {
  std::vector<SpecEntry> items;
  for (const size_t count = list(most).size(); items.size() < count;) items.push_back(item(items.size()));
  return items;
}

std::vector<std::pair<std::string, SpecEntry>> SpecEntry::members(size_t most) const {
  if (given() && !json_->is_object()) refuse_sort("a table of names");
  if (json_->size() > most)
    refuse(std::format("this has {} entries, and the limit is {}.", json_->size(), most));
  std::vector<std::pair<std::string, SpecEntry>> members;
  for (const auto& [key, value] : json_->items())
    members.emplace_back(key, SpecEntry(value, place_ + "." + key));
  return members;
}

std::pair<SpecEntry, SpecEntry> SpecEntry::two(std::string_view example) const {
  if (!json_->is_array() || json_->size() != 2)
    refuse_sort(std::format("a list of two, such as {}", example));
  return {item(0), item(1)};
}

std::string SpecEntry::text() const {
  if (!json_->is_string()) refuse_sort("text");
  return json_->get<std::string>();
}

uint64_t SpecEntry::whole(uint64_t least, uint64_t most) const {
  std::optional<uint64_t> value = as_unsigned(*json_);
  if (!value || *value < least || *value > most)
    refuse_sort(std::format("a whole number from {} to {}", least, most));
  return *value;
}

size_t SpecEntry::choice(std::initializer_list<std::string_view> choices) const {
  std::string word = text();
  const auto* found = std::ranges::find(choices, word);
  if (found == choices.end())
    refuse(std::format("{} is unknown. {}", quote(word),
                       expr::suggest(word, {choices.begin(), choices.end()}, "choices")));
  return found - choices.begin();
}

expr::Text SpecEntry::expression() const {
  if (!json_->is_string()) refuse_sort("an expression, as text");
  return {place_, text()};
}

expr::Expression SpecEntry::cut(const expr::Scope& scope) const {
  return given() ? expr::parse_cut(expression(), scope) : expr::Expression();
}

Nanos SpecEntry::offset() const {
  expr::Number number;
  if (json_->is_number_integer())
    number = expr::Number::of(json_->is_number_unsigned() ? expr::Wide{json_->get<uint64_t>()}
                                                          : expr::Wide{json_->get<int64_t>()});
  else if (json_->is_string())
    number = expr::parse_constant(expression(), expr::kTime);
  else if (*json_ != 0)
    refuse_sort("a time with its unit, such as \"1 ms\", or an integer of nanoseconds");
  if (std::abs(number.real) > static_cast<double>(kMaxOffset)) refuse("this is over the limit of 36 years.");
  if (number.integer) return static_cast<Nanos>(number.whole());
  if (number.real != std::floor(number.real) || std::abs(number.real) >= expr::kExactInFloat)
    refuse(std::format("{} ns is not a whole number of nanoseconds, as times are. Round it.", number.real));
  return static_cast<Nanos>(number.real);
}

Offsets SpecEntry::offsets() const {
  auto [low, high] = two(R"(["0 ns", "1 ms"])");
  return {low.offset(), high.offset()};
}

std::optional<uint64_t> as_unsigned(const Json& json) {
  bool fits = json.is_number_unsigned() || (json.is_number_integer() && json.get<int64_t>() >= 0);
  return fits ? std::optional(json.get<uint64_t>()) : std::nullopt;
}

}  // namespace corrow
