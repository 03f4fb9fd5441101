#pragma once

#include <array>

#include "volumes/context.h"
#include "volumes/reads_in_hand.h"

namespace corrow::cluster {

// A put's request is this header and the bytes of one part of a fragment. Its reply says that they are
// synced, and by which incarnation, in decimal.
inline constexpr std::string_view kPutMethod = "storage.put";
// The same, for a write that is not urgent. A node has room for each method apart, so loads can't crowd out
// the live run.
inline constexpr std::string_view kPutPatientMethod = "storage.put_patient";
struct PutHeader {
  FragmentId id;
  uint32_t length = 0;  // Of the whole fragment.
  uint32_t offset = 0;
};

// A read's request is an array of ranges. Its reply is the bytes of each, then an Outcome for each.
inline constexpr std::string_view kReadMethod = "storage.read";
// The same, for a part of a large fetch.
inline constexpr std::string_view kBulkReadMethod = "storage.read_bulk";
struct Range {
  enum Purpose : uint32_t {
    kRecord = 0,   // For its own sake, checked against `checksum`.
    kRebuild = 1,  // To rebuild a record of another fragment; checked by blocks, and zeros past the end.
    kRepair = 2,   // The same, to restore redundancy.
    // As kRebuild, but only the rebuilt record is checked. That spares the seek to the blocks' checksums.
    // From level 5.
    kShare = 3,
  };
  FragmentId id;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
  Purpose purpose = kRecord;
};
// The whole fragment's length (0 for a kRecord), or kUnreadable.
using Outcome = int64_t;
inline constexpr Outcome kUnreadable = -1;

// Whether a read of it takes its turn at the disk, behind others. Searches don't.
inline bool waits_for_disk(const Range& range) {
  return tier_of(range.id.volume) == kRaw || range.purpose == Range::kRepair;
}

// Calls carry at most this much, unless one record is larger.
inline constexpr size_t kCallBytes = 8 << 20;

// Serves this node's fragments. Safe to use from many threads.
class Holder {
 public:
  // `suspect` hears of each fragment that could not be read.
  Holder(Context context, std::function<void(FragmentId)> suspect);

  // Starts answering other nodes.
  void serve();
  // Fills `out[i]` with `ranges[i]`, in the order of the disk. It keeps `in_hand` told where it is.
  std::vector<Outcome> read(std::span<const Range> ranges, std::span<const std::span<char>> out, Work work,
                            const std::stop_token& stop = {}, ReadsInHand::Read* in_hand = nullptr);
  // As ByteSource::read_together(), from a frame that is open already. It calls `on_miss` first if it
  // must wait for the disk.
  bool read(const FragmentFile& frame, std::span<const Address> ranges, std::span<char> out,
            const std::function<void()>& on_miss);

 private:
  Bytes answer_put(std::string_view request);
  Bytes answer_read(std::string_view request, Work work, const std::stop_token& abandoned);
  Bytes answer_is_busy();
  void prefetch(std::span<FragmentRead> reads, size_t& left, ReadsInHand::Read* in_hand);
  void count(const Range& range, bool sound);

  Context context_;
  std::function<void(FragmentId)> suspect_;
  ReadsInHand in_hand_;
  std::array<Counter*, 2> bytes_read_;  // By tier.
  Counter& records_read_;
  Counter& disk_reads_;
  Counter& repair_bytes_read_;
};

}  // namespace corrow::cluster
