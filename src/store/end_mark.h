#pragma once

#include <array>
#include <functional>
#include <mutex>

#include "store/file_system.h"

namespace corrow {

// The furthest checksum written to an extent. A write beyond a cut gives the file its size back, but leaves
// zeros in the mark's place. So nothing but write() may touch the mark or make the file grow. Safe to use
// from many threads.
class EndMark {
 public:
  // The first call takes the mark from the file: `end` tells where its last frame ends, or gives 0.
  void find(File& file, const std::function<uint64_t()>& end);
  // Writes bytes that end in a checksum, and moves the mark there if that is further. False if it was gone.
  bool write(File& file, uint64_t offset, std::string_view bytes);
  bool stands(File& file) const;
  // Spares the mark.
  void discard(File& file, uint64_t begin, uint64_t end) const;

 private:
  using Word = std::array<char, sizeof(uint32_t)>;
  bool is_in(File& file) const;

  mutable std::mutex mutex_;
  bool found_ = false;
  uint64_t end_ = 0;  // 0 if there is no mark.
  Word word_{};
};

}  // namespace corrow
