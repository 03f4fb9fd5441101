#pragma once

#include <vector>

#include "base/pages.h"
#include "base/parallel.h"

namespace corrow {

// Pages that are about to be written for the first time. In a virtual machine a huge one can take
// milliseconds to arrive, so several threads fetch them at once.
class FreshPages {
 public:
  // Those that start in [from, to) of the room in `bytes`, beyond its contents.
  void add(Bytes& bytes, size_t from, size_t to) {
    to = std::min(to, bytes.capacity());
    from = std::min(std::max(from, bytes.size() + 1), to);
    const std::span<char> room = from_huge_page({bytes.data() + from, to - from});
    for (size_t at = 0; at < room.size(); at += kHugePage) pages_.push_back(&room[at]);
  }

  // By writing to them: MADV_POPULATE_WRITE would hold a lock that stops the whole process's allocations.
  void fetch(ThreadPool* helpers) const {
    if (helpers != nullptr)
      for_each_index(helpers, pages_.size(), [this](size_t index) { *pages_[index] = 0; });
  }

 private:
  std::vector<char*> pages_;
};

}  // namespace corrow
