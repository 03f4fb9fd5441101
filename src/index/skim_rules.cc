#include "index/skim_rules.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "index/wire.h"

namespace corrow {
namespace {

// They are stored as they lie in memory, which has no padding.
static_assert(sizeof(ValueLimits) == 40 && sizeof(SkimRule) == 48);

template <class T>
std::vector<T> get_counted(WireReader& in) {
  const std::string_view stored = in.bytes(in.get<uint32_t>() * sizeof(T));
  std::vector<T> values(stored.size() / sizeof(T));
  stored.copy(reinterpret_cast<char*>(values.data()), stored.size());
  return values;
}

template <class T>
void put_counted(Bytes& out, const std::vector<T>& values) {
  put<uint32_t>(out, values.size());
  out.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
}

}  // namespace

SkimRules SkimRules::parse(std::string_view stored, const Schema& schema) {
  WireReader in(stored);
  SkimRules rules;
  rules.bounds = get_counted<ValueLimits>(in);
  for (uint32_t left = in.get<uint32_t>(); left > 0; --left)
    rules.boxes.push_back(get_counted<ValueLimits>(in));
  rules.all = get_counted<SkimRule>(in);
  rules.edges = get_counted<Edge>(in);
  require_well_formed(std::ranges::is_sorted(rules.edges, {}, &Edge::row) &&
                          std::ranges::is_sorted(rules.edges, {}, &Edge::time),
                      "bursts are in order");
  if (!in.done()) {
    rules.shadow = {in.get<Nanos>(), in.get<uint16_t>()};
    require_well_formed(rules.shadow.box < rules.boxes.size(), "the box that casts shadows exists");
  }
  require_well_formed(in.done(), "nothing follows the rules of skims");
  require_well_formed(rules.bounds.size() == schema.size() || (rules.bounds.empty() && rules.all.empty()),
                      "each column has bounds");
  for (const Box& box : rules.boxes)
    for (const ValueLimits& limits : box)
      require_well_formed((limits.column < schema.size() || limits.column == ValueLimits::kRadius) &&
                              limits.gate < schema.size(),
                          "a box limits columns that exist");
  const auto band = std::ranges::find_if(rules.all, &SkimRule::is_band);
  for (const SkimRule& rule : rules.all) {
    require_well_formed(rule.span >= SkimRule::kBand, "a skim's kind is known");
    require_well_formed(!rule.is_band() || (rule.rows == band->rows && rule.part == band->part),
                        "bands share out one set of rows");
    require_well_formed(rule.key == SkimRule::kNoKey || rule.key < schema.size(), "a key is a column");
    require_well_formed(rule.part <= SkimRule::kBursts, "a rule is for calm rows, bursts or both");
    require_well_formed(
        rule.unshaded == SkimRule::kNeither ||
            (rule.unshaded <= SkimRule::kDelayed && rule.is_of_pairs() && rules.shadow.length > 0),
        "a rule asks for shadows that exist");
    for (const RowSet& set : {rule.rows, rule.prompts, rule.delayed})
      for (const uint16_t box : set.without)
        require_well_formed(box == RowSet::kNoBox || box < rules.boxes.size(),
                            "a rule names boxes that exist");
  }
  return rules;
}

Bytes SkimRules::encode() const {
  Bytes stored;
  put_counted(stored, bounds);
  put<uint32_t>(stored, boxes.size());
  for (const Box& box : boxes) put_counted(stored, box);
  put_counted(stored, all);
  put_counted(stored, edges);
  if (shadow.length > 0) put(stored, shadow.length), put(stored, shadow.box);
  return stored;
}

uint64_t SkimRules::rows_in_bursts(uint64_t segment_rows) const {
  uint64_t rows = 0;
  for (const auto burst : edges | std::views::chunk(2))
    rows += (burst.size() == 2 ? burst[1].row : segment_rows) - burst[0].row;
  return rows;
}

size_t SkimRules::bytes() const {
  size_t sum = std::span(bounds).size_bytes() + std::span(all).size_bytes() + std::span(edges).size_bytes();
  for (const Box& box : boxes) sum += sizeof(Box) + std::span(box).size_bytes();
  return sum;
}

}  // namespace corrow
