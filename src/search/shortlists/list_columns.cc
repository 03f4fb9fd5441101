#include "search/shortlists/list_columns.h"

#include <algorithm>
#include <ranges>

#include "index/wire.h"

namespace corrow {

ListColumns::ListColumns(Reader& asker, const EventList& events, uint64_t first_row)
    : reader_(asker.plan(), asker), size_(events.size()) {
  std::map<const Timeline::Segment*, Wanted> by_segment;
  for (uint32_t index = 0; index < size_; ++index) {
    const uint64_t row = first_row + events.rows[index];
    const Timeline::Segment& segment = reader_.segment_at(row);
    by_segment[&segment].emplace_back(row - segment.first_row, index);
  }
  for (auto& [segment, wanted] : by_segment) find_in(*segment, std::move(wanted));
}

// The bulk comes first in a segment, and is tried last.
void ListColumns::find_in(const Timeline::Segment& segment, Wanted wanted) {
  std::ranges::sort(wanted);
  const auto footer = reader_.footer(segment);
  for (const Band& band : footer->bands | std::views::reverse) {
    Wanted elsewhere;
    auto next = wanted.begin();
    for (size_t index = 0; index < band.blocks.size() && next != wanted.end(); ++index) {
      if (next->first > band.blocks[index].last_row) continue;
      reader_.pause_point();
      const Reader::Scope scope(reader_);
      std::span<const uint32_t> rows(reader_.local_rows(reader_.open(segment, footer, band, index)),
                                     band.block_rows(index));
      Block block{&segment, footer, &band, index};
      for (auto at = rows.begin(); next != wanted.end() && next->first <= rows.back(); ++next) {
        at = std::lower_bound(at, rows.end(), next->first);
        if (*at == next->first)
          block.events.emplace_back(next->second, at - rows.begin());
        else
          elsewhere.push_back(*next);
      }
      if (!block.events.empty()) blocks_.push_back(std::move(block));
    }
    elsewhere.insert(elsewhere.end(), next, wanted.end());
    wanted = std::move(elsewhere);
  }
  require_well_formed(wanted.empty(), "the bands hold every row");
}

Buffer ListColumns::read(size_t column) {
  return visit_type(reader_.plan().schema()[column].type, [&]<class T>(T) {
    Buffer values(size_ * sizeof(T));
    for (const Block& block : blocks_) {
      reader_.pause_point();
      const Reader::Scope scope(reader_);
      const T* stored =
          reader_.values<T>(reader_.open(*block.segment, block.footer, *block.band, block.index), column);
      for (auto [in_list, in_block] : block.events) values.as<T>()[in_list] = stored[in_block];
    }
    return values;
  });
}

}  // namespace corrow
