#include "index/read_ahead.h"

#include <ranges>
#include <set>

namespace corrow {
namespace {

// A short skim of pairs comes with so many of the columns that no rule names, the first in the schema.
constexpr size_t kMostOtherColumns = 8;

// By its share of the rows, for each share of the searches that use it.
Depth depth_of(const Footer::Layer& skim, const SkimRule& rule, const Footer& footer) {
  const double price = 1000.0 * skim.entries / footer.rows / (rule.use + 1);
  return price < 0.04 ? Depth::kShortSkims : price < 0.2 ? Depth::kLongSkims : Depth::kLongestSkims;
}

// Those that most searches read of it. The rest come when one asks.
std::set<size_t> usual_columns(const Footer& footer, const SkimRule& rule, Depth depth) {
  std::set<size_t> columns{kTimeColumn, kRowColumn};
  auto add = [&](const ValueLimits& limits) {
    if (limits.column != ValueLimits::kRadius) columns.insert({limits.column, limits.gate});
  };
  auto add_those_of = [&](const RowSet& set) {
    for (const uint16_t box : set.without)
      if (box != RowSet::kNoBox) std::ranges::for_each(footer.skims.boxes[box], add);
  };
  for (const RowSet& set : {rule.rows, rule.prompts, rule.delayed}) add_those_of(set);
  if (!rule.is_of_pairs() && rule.part != SkimRule::kBursts) return columns;
  for (const ValueLimits& limits : footer.skims.boxes | std::views::join)
    if ((limits.ones | limits.zeros) != 0) add(limits);  // Most cuts reject some flags.
  if (rule.key != SkimRule::kNoKey) columns.insert(rule.key);
  for (size_t column = kFirstSelectionColumn, others = 0; column < footer.schema.size(); ++column) {
    const auto& [name, type] = footer.schema[column];
    if (name == "x" || name == "y" || name == "z" ||
        (depth == Depth::kShortSkims && type != Type::kAddress && !columns.contains(column) &&
         ++others <= kMostOtherColumns))
      columns.insert(column);
  }
  return columns;
}

// Of all rows, just those in bursts.
size_t read_blocks(SegmentCache& cache, const std::shared_ptr<const SegmentIndex>& index, size_t layer,
                   std::set<size_t> columns) {
  if (layer == 0) columns.erase(kRowColumn);
  LayerReader reader(cache, index, layer);
  size_t bytes = 0;
  for (const size_t column : columns) {
    if (layer > 0 && column != kRowColumn && reader.layer().columns[column].length == 0) continue;
    for (size_t block = 0; block < reader.layer().blocks.size(); ++block) {
      if (layer == 0 && !index->has_burst_in_chunk(block * kBlockRows)) continue;
      reader.block(column, block);
      bytes += reader.layer().entries_in(block) *
               (column == kRowColumn ? sizeof(uint32_t) : width(index->schema[column].type));
    }
  }
  return bytes;
}

}  // namespace

size_t read_ahead(SegmentCache& cache, const SegmentInfo& segment, Depth depth) {
  const std::shared_ptr<const SegmentIndex> index = cache.index(segment);
  size_t bytes = depth == Depth::kRules ? index->bytes() : 0;
  for (size_t layer = 1; layer < index->layers.size(); ++layer) {
    const Footer::Layer& skim = index->layers[layer];
    if (depth_of(skim, index->skims.all[layer - 1], *index) != depth) continue;
    bytes += read_blocks(cache, index, layer, usual_columns(*index, index->skims.all[layer - 1], depth));
  }
  if (const auto& rules = index->skims.all; depth == Depth::kLongSkims)
    if (const auto list = std::ranges::find(rules, SkimRule::kBursts, &SkimRule::part); list != rules.end())
      bytes += read_blocks(cache, index, 0, usual_columns(*index, *list, depth));
  return bytes;
}

}  // namespace corrow
