#include "index/read_ahead.h"

#include <set>

#include "index/sketch.h"

namespace corrow {
namespace {

// Of a wide schema, only so many columns have their books read for being there.
constexpr size_t kMostColumns = 24;

Depth depth_of(const Skim& skim, const Footer& footer) {
  const size_t share = footer.rows / skim.rows;
  return share >= 256  ? Depth::kBooks
         : share >= 64 ? Depth::kShortSkims
         : share >= 16 ? Depth::kLongSkims
                       : Depth::kLongestSkims;
}

// Every search of pairs needs it for a burst.
Depth depth_of_sketch(const Skims& skims) {
  return skims.all.empty() ? Depth::kBooks : skims.bursts.empty() ? Depth::kSketch : Depth::kLongSkims;
}

std::set<size_t> usual_columns(const Footer& footer, const Skims& skims) {
  std::set<size_t> columns{skims.key};
  for (const Skims::Rarities& rarities : skims.rarities) columns.insert(rarities.column);
  for (const Skim& skim : skims.all) columns.insert(skim.column);
  for (size_t column = kFirstSelectionColumn; column < footer.schema.size(); ++column)
    if (const std::string& name = footer.schema[column].name; name == "energy" || name == "flags")
      columns.insert(column);
  if (const auto axes = position_columns(footer.schema)) {
    columns.insert_range(*axes);
    columns.insert({footer.r_column(), footer.rho_column()});
  }
  std::erase_if(columns,
                [&](size_t column) { return column > footer.rho_column() || !footer.has_codes(column); });
  return columns;
}

}  // namespace

size_t read_ahead(SegmentCache& cache, const SegmentInfo& segment, Depth depth) {
  const std::unique_ptr<ByteSource> session = cache.session();
  Sketch sketch(cache, cache.footer(segment), session.get());
  const Footer& footer = sketch.footer();
  size_t bytes = 0;
  try {
    const Skims& skims = sketch.skims();
    const std::set<size_t> usual = usual_columns(footer, skims);
    if (depth == Depth::kBooks) {
      bytes += footer.bytes() + skims.bytes();
      for (size_t column = 0; column <= footer.rho_column(); ++column)
        if (usual.contains(column) ||
            (column < kMostColumns && !footer.is_banded() && footer.has_codes(column)))
          bytes += sketch.book(column).bytes();
    }
    for (const Skim& skim : skims.all) {
      if (depth_of(skim, footer) != depth) continue;
      sketch.layer(&skim).ticks();
      bytes += skim.place.length;
    }
    if (depth == depth_of_sketch(skims)) {
      bytes += sketch.layer().ticks().bytes();
      for (const size_t column : usual) bytes += sketch.layer().codes(column).bytes();
    }
    return bytes;
  } catch (const SketchLost&) {
    return bytes;
  }
}

}  // namespace corrow
