#pragma once

#include "store/disk_queue.h"
#include "store/extent.h"

namespace corrow {

// A range of a fragment to read.
struct FragmentRead {
  FragmentId id;
  uint32_t offset = 0;
  std::span<char> out;
  // With it the read is as FragmentFile::read(), and without as read_blocks().
  std::optional<uint32_t> checksum;
  std::optional<uint32_t> length;  // That of the whole fragment. It is set once `out` is filled and sound.
  int disk_reads = 0;              // Those made for it. Of neighbours, the first counts them all.
  bool unchecked = false;          // It is as read_unchecked() instead.
  bool from_draft = false;  // A draft will do, if there is no finished frame. Only for a read by blocks.
  Clock::time_point asked = Clock::now();

  bool by_blocks() const { return !checksum && !unchecked; }
};

// Makes the reads in the order of the file, and neighbours as one. It leaves off once `stop` is set. Throws
// as FileSystem::open.
void read_extent(Extent& extent, std::span<FragmentRead> reads, Caching caching, DiskQueue::Turn& turn,
                 const std::stop_token& stop);

// Sets the disk making the first `most` of the reads that read_extent() would, and returns how many that is.
size_t prefetch_extent(Extent& extent, std::span<FragmentRead> reads, size_t most);

}  // namespace corrow
