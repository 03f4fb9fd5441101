#include "search/spec/friends.h"

#include <format>
#include <ranges>

#include "expr/suggest.h"
#include "search/spec/cut_parts.h"

namespace corrow {
namespace {

using expr::Expression;

std::string displaced(const std::string& axis) { return axis + " (not the position)"; }

}  // namespace

Position::Position(const SpecEntry& entry) {
  if (!entry.given()) return;
  if (!entry.json().is_array() || entry.json().size() != columns_.size())
    entry.refuse_sort(R"(the names of three columns, such as ["x2", "y2", "z2"])");
  for (size_t axis = 0; axis < columns_.size(); ++axis) {
    const std::string& name = columns_[axis] = entry.item(axis).text();
    if (std::ranges::contains(std::span(columns_).first(axis), name))
      entry.refuse(std::format("{} is named twice.", expr::quote(name)));
    if (name == "time" || name == "run" || name == "event" || name == "energy" || name == "address")
      entry.refuse(std::format("{} is no length.", expr::quote(name)));
  }
}

std::string Position::inner(const std::string& name) const {
  if (const auto* own = std::ranges::find(columns_, name); own != columns_.end())
    return kAxes[own - columns_.begin()];
  return is_axis(name) ? displaced(name) : name;
}

std::string Position::outer(const std::string& name) const {
  for (size_t axis = 0; axis < kAxes.size(); ++axis) {
    if (name == kAxes[axis]) return columns_[axis];
    if (!is_usual() && name == displaced(kAxes[axis])) return kAxes[axis];
  }
  return name;
}

bool reads_place_of_pair(const Expression& where) {
  return std::ranges::any_of(where.inputs(), [](const expr::Input& input) {
    return is_position(input) && input.subject != expr::Subject::kEvent;
  });
}

void drop_cuts_on(const SpecEntry& columns, SearchSpec& search) {
  std::set<std::pair<expr::Source, std::string>> open;  // Those columns, and what depends on them.
  for (const SpecEntry& name : columns.items(SIZE_MAX)) open.emplace(expr::Source::kColumn, name.text());
  if (open.empty()) return;
  const auto is_open = [&](const Expression& value) {
    return std::ranges::any_of(
        value.inputs(), [&](const expr::Input& input) { return open.contains({input.source, input.name}); });
  };
  const auto names = [&](const std::string& look) {
    return open.contains({expr::Source::kColumn, kLooksByPosition + look});
  };
  const auto looks_at_it = [&](const LookSpec& look) { return is_open(look.events) || is_open(look.where); };
  for (const ClassSpec& each : search.classes)
    if (is_open(each.events) || is_open(each.with) || is_open(each.where) || names(each.name))
      open.emplace(expr::Source::kClass, each.name);
  for (const auto& [index, near] : std::views::enumerate(search.near)) {
    const bool finds_others =
        looks_at_it(near.look) || (near.closeness && is_open(*near.closeness)) || names(near.look.name);
    if (finds_others && search.every_third == static_cast<size_t>(index)) search.every_third.reset();
    for (const std::string& name : near.columns())
      if (finds_others) open.emplace(expr::Source::kNear, name);
    for (const auto* values : {&near.outputs, &near.sums})
      for (const auto& [name, value] : *values)
        if (is_open(value)) open.emplace(expr::Source::kNear, name);
  }
  std::erase_if(search.vetoes, [&](const LookSpec& veto) {
    return looks_at_it(veto) || (names("") && reads_place_of_pair(veto.where));
  });
  std::erase_if(search.tables, is_open);
  for (Expression* cut : {&search.prompt, &search.delayed, &search.where})
    *cut = cut->relaxed(std::not_fn(is_open));
}

}  // namespace corrow
