#include "index/read_ahead.h"

#include <ranges>
#include <set>

namespace corrow {
namespace {

// A short skim of pairs comes with so many of the columns that no rule names, the first in the schema.
constexpr size_t kMostOtherColumns = 8;

Depth depth_of(const Footer::Layer& skim, const Footer& footer) {
  return skim.entries < footer.rows / 80   ? Depth::kShortSkims
         : skim.entries < footer.rows / 24 ? Depth::kLongSkims
                                           : Depth::kLongestSkims;
}

// Those that most searches read of it. The rest come when one asks.
std::set<size_t> usual_columns(const Footer& footer, const SkimRule& rule, Depth depth) {
  std::set<size_t> columns{kTimeColumn, kRowColumn};
  auto add = [&](const ValueLimits& limits) { columns.insert({limits.column, limits.gate}); };
  auto add_those_of = [&](const RowSet& set) {
    for (const uint16_t box : set.without)
      if (box != RowSet::kNoBox) std::ranges::for_each(footer.skims.boxes[box], add);
  };
  for (const RowSet& set : {rule.rows, rule.prompts, rule.delayed}) add_those_of(set);
  if (rule.is_list()) return columns;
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

}  // namespace

size_t read_ahead(SegmentCache& cache, const SegmentInfo& segment, Depth depth) {
  const std::shared_ptr<const SegmentIndex> index = cache.index(segment);
  size_t bytes = depth == Depth::kRules ? index->bytes() : 0;
  for (size_t layer = 1; layer < index->layers.size(); ++layer) {
    const Footer::Layer& skim = index->layers[layer];
    if (depth_of(skim, *index) != depth) continue;
    LayerReader reader(cache, index, layer);
    for (const size_t column : usual_columns(*index, index->skims.all[layer - 1], depth)) {
      for (size_t block = 0; block < skim.blocks.size(); ++block) reader.block(column, block);
      bytes += skim.entries * (column == kRowColumn ? sizeof(uint32_t) : width(index->schema[column].type));
    }
  }
  return bytes;
}

}  // namespace corrow
