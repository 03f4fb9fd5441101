#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

namespace corrow {

// What one page has found out about the classes of events. Where classes use each other, an event is asked
// about along every path between them, and their number multiplies with each level.
class ClassMemo {
 public:
  // For each of `rows`, its verdict for the class `index`. `judge(unknown)` gives those of the rows that were
  // never judged, each once, by their indices in `rows`. It may ask about other classes.
  template <class Judge>
  std::vector<uint8_t> verdicts(size_t index, std::span<const uint64_t> rows, Judge judge) {
    std::vector<uint8_t> found(rows.size());
    std::vector<uint32_t> open;
    for (uint32_t at = 0; at < rows.size(); ++at) {
      const uint8_t known = slot(index, rows[at]);
      if (known == 0)
        open.push_back(at);
      else
        found[at] = known - 1;
    }
    if (open.empty()) return found;
    auto row_of = [&](uint32_t at) { return rows[at]; };
    if (!std::ranges::is_sorted(open, {}, row_of)) std::ranges::sort(open, {}, row_of);
    std::vector<uint32_t> unknown = open;
    unknown.erase(std::ranges::unique(unknown, {}, row_of).begin(), unknown.end());
    const std::vector<uint8_t> judged = judge(unknown);
    for (size_t own = 0; const uint32_t at : open) {
      own += rows[unknown[own]] != rows[at];
      found[at] = judged[own];
      slot(index, rows[at]) = judged[own] + 1;
    }
    return found;
  }

 private:
  static constexpr size_t kStripRows = 256;
  static constexpr size_t kMostStrips = 1 << 16;  // 20 MiB. Beyond that it starts afresh.
  using Key = std::pair<size_t, uint64_t>;
  using Strip = std::array<uint8_t, kStripRows>;

  // The verdict plus 1, or 0.
  uint8_t& slot(size_t index, uint64_t row) {
    if (const Key key{index, row / kStripRows}; !last_ || last_->first != key) {
      if (strips_.size() >= kMostStrips) strips_.clear();
      last_ = &*strips_.try_emplace(key).first;
    }
    return last_->second[row % kStripRows];
  }

  std::map<Key, Strip> strips_;
  std::pair<const Key, Strip>* last_ = nullptr;
};

}  // namespace corrow
