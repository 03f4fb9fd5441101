#include "search/pipeline/page_reads.h"

#include <algorithm>

namespace corrow {

std::shared_ptr<LayerReader> PageReads::layer(const std::shared_ptr<const SegmentIndex>& index,
                                              size_t number) {
  constexpr size_t kMostRecent = 16;
  const auto known = std::ranges::find_if(recent_, [&](const auto& each) {
    return each->index().address == index->address && each->number() == number;
  });
  if (known != recent_.end()) {
    std::rotate(known, known + 1, recent_.end());
    return recent_.back();
  }
  if (recent_.size() == kMostRecent) recent_.erase(recent_.begin());
  return recent_.emplace_back(std::make_shared<LayerReader>(cache_, index, number));
}

}  // namespace corrow
