#pragma once

#include <functional>

#include "index/segment_writer.h"
#include "snapshots/context.h"
#include "writing/pack_label.h"

// Turns events into objects, and commits them.
namespace corrow::dataset {

using RawRecords = std::span<const std::optional<std::string_view>>;

// As much as one call to a holder carries. A larger pack would wait for two syncs, one after the other.
inline constexpr size_t kPackBytes = 8 << 20;

size_t raw_bytes(RawRecords records);

// Consecutive ranges of rows [first, end) that each hold at most `pack_bytes`, or have a single record.
std::vector<std::pair<size_t, size_t>> pack_ranges(RawRecords records, size_t pack_bytes = kPackBytes);

// Stores as one pack the records of `events` from `first_row` on, and fills in those rows' addresses. nullopt
// if there is no record. Calls for different rows may run at once, if `events` has its column of addresses.
std::optional<ObjectId> write_pack(Context& context, const Origin& origin, Table& events, size_t first_row,
                                   RawRecords records, const Persistence& persistence = {});

// Fills in addresses that lead nowhere, but have the records' lengths and checksums, for a digest.
inline constexpr uint64_t kNoVolumeYet = ~uint64_t{0};
void describe_records(RawRecords records, std::span<Address> addresses);

// The rows of a full segment: fewer than the setting if the rows are very wide.
size_t full_segment_rows(const Context& context, const Schema& schema);

using Encoder = decltype(encode_segment);

// `events` has rows, in event order, with or without addresses. They become segments of `segment_rows`, and
// perhaps a shorter last one. If it has no addresses, it may gain that column without data. The first segment
// reuses the memory of `room`. An `encoder` takes the place of the options'.
std::vector<EncodedSegment> encode_segments(const Context& context, Table& events, size_t segment_rows,
                                            ThreadPool* helpers = nullptr, Bytes room = {},
                                            Encoder* encoder = nullptr);

std::vector<SegmentInfo> write_segments(Context& context, std::span<const EncodedSegment> encoded,
                                        const Persistence& persistence = {});

std::vector<ObjectId> objects_of(std::span<const SegmentInfo> segments);

// Repeats `attempt`, which writes and commits objects, for as long as it returns false because a volume was
// sealed in between. Throws kRetry after a few times.
void until_unsealed(const std::function<bool()>& attempt);

// Commits the objects that `write` stores, in one transaction with what `record` writes about them. If a
// volume is sealed in between, it calls `write` again. `record` follows the rules of Catalog::transact, and
// returns false if there is nothing to do: an earlier try landed, or the objects are not wanted any more.
void write_and_commit(Context& context, const std::function<std::vector<ObjectId>()>& write,
                      const std::function<bool(Transaction&)>& record);

}  // namespace corrow::dataset
