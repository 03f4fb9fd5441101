#include "volumes/holder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/plain.h"

namespace corrow::cluster {
namespace {

// A segment or a pack.
constexpr uint64_t kLargestReply = 1 << 30;
// A tenth of a second of a spinning disk, which a write may have to wait behind.
constexpr size_t kMostPrefetched = 16;

template <Plain T>
std::vector<T> array_in(std::string_view request) {
  check(request.size() % sizeof(T) == 0, "a request is a whole array");
  std::vector<T> values(request.size() / sizeof(T));
  std::ranges::copy(request, room_in(std::span(values)).begin());
  return values;
}

Urgency urgency_of(const Range& range, Work work) {
  if (!waits_for_disk(range)) return Urgency::kAtOnce;
  if (range.purpose == Range::kRepair) return Urgency::kBackground;
  return work == Work::kBulkRead ? Urgency::kBulk : Urgency::kAwaited;
}

}  // namespace

Holder::Holder(Context context, std::function<void(FragmentId)> suspect)
    : context_(context),
      suspect_(std::move(suspect)),
      bytes_read_{&context.counters["index_bytes_read"], &context.counters["raw_bytes_read"]},
      records_read_(context.counters["raw_records_read"]),
      disk_reads_(context.counters["raw_disk_reads"]),
      repair_bytes_read_(context.counters["repair_bytes_read"]) {}

void Holder::serve() {
  for (const std::string_view method : {kPutMethod, kPutPatientMethod}) {
    context_.peers.serve(std::string(method), [this](const Bytes& request, const std::stop_token&) {
      return answer_put(request);
    });
  }
  context_.peers.serve(std::string(kReadMethod), [this](const Bytes& request, const std::stop_token& stop) {
    return answer_read(request, Work::kRead, stop);
  });
  context_.peers.serve(std::string(kBulkReadMethod),
                       [this](const Bytes& request, const std::stop_token& stop) {
                         return answer_read(request, Work::kBulkRead, stop);
                       });
  context_.peers.serve(std::string(kIsBusyMethod),
                       [this](const Bytes&, const std::stop_token&) { return answer_is_busy(); });
}

Bytes Holder::answer_is_busy() {
  DiskLoad worst = DiskLoad::kIdle;
  for (const Disks::Store& store : context_.store.stores()) worst = std::max(worst, store->load());
  if (worst != DiskLoad::kBusy) return {};
  std::vector<ReadName> queued;
  for (const auto& [name, volume] : in_hand_.all()) {
    const Disks::Store home = context_.store.find(volume);
    if (home && home->load() == DiskLoad::kBusy) queued.push_back(name);
  }
  return busy_reply(queued);
}

Bytes Holder::answer_put(std::string_view request) {
  PutHeader header;
  check(request.size() >= sizeof(header), "a put has a header");
  request.copy(reinterpret_cast<char*>(&header), sizeof(header));
  try {
    const FragmentPart part{header.id, header.length, header.offset, request.substr(sizeof(header))};
    context_.store.write({&part, 1}, Urgency::kAtOnce);
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
    throw Error(Fault::kMissing, error.what());  // kRetry would mark this node as stalled, for reads too.
  }
  return std::to_string(context_.incarnation);
}

Bytes Holder::answer_read(std::string_view request, Work work, const std::stop_token& abandoned) {
  const std::vector<Range> ranges = array_in<Range>(request);
  uint64_t size = ranges.size() * sizeof(Outcome);
  for (const Range& range : ranges) size += range.length;
  check(size <= kLargestReply, "a read's reply is of bounded size");
  const auto in_hand = !ranges.empty() && waits_for_disk(ranges.front())
                           ? in_hand_.add(checksum(request), ranges.front().id.volume)
                           : nullptr;

  Bytes reply;
  reply.resize_and_overwrite(size, [](char*, size_t whole) { return whole; });
  std::span<char> room = reply;
  std::vector<std::span<char>> out;
  for (const Range& range : ranges) room = room.subspan(out.emplace_back(room.first(range.length)).size());
  const std::vector<Outcome> outcomes = read(ranges, out, work, abandoned, in_hand.get());
  for (const auto& [outcome, bytes] : std::views::zip(outcomes, out)) {
    if (outcome == kUnreadable) std::ranges::fill(bytes, 0);
  }
  std::ranges::copy(bytes_of(std::span(outcomes)), room.begin());
  return reply;
}

// One after another, each read of a small fetch would queue anew behind the disk's other work.
void Holder::prefetch(std::span<FragmentRead> reads, size_t& left, ReadsInHand::Read* in_hand) {
  const uint64_t volume = reads.front().id.volume;
  if (in_hand) in_hand->volume = volume;
  try {
    if (const Disks::Store store = context_.store.find(volume)) left -= store->prefetch(reads, left);
  } catch (const Error& error) {
    spdlog::debug("a read will fail: {}", error.what());
  }
}

std::vector<Outcome> Holder::read(std::span<const Range> ranges, std::span<const std::span<char>> out,
                                  Work work, const std::stop_token& stop, ReadsInHand::Read* in_hand) {
  struct OfExtent {
    std::vector<size_t> places;  // In `ranges`.
    std::vector<FragmentRead> reads;
  };
  std::map<ExtentId, OfExtent> by_extent;
  for (const auto& [i, range] : std::views::enumerate(ranges)) {
    auto& [some, reads] = by_extent[{range.id.volume, range.id.index}];
    some.push_back(i);
    reads.push_back({range.id, range.offset, out[i]});
    if (range.purpose == Range::kRecord) reads.back().checksum = range.checksum;
    reads.back().unchecked = range.purpose == Range::kShare;
    reads.back().from_draft = range.purpose == Range::kRepair;
  }
  size_t left =
      ranges.size() > 1 && urgency_of(ranges.front(), work) == Urgency::kAwaited ? kMostPrefetched : 0;
  for (auto& [some, reads] : by_extent | std::views::values) {
    if (left > 0) prefetch(reads, left, in_hand);
  }
  std::vector<Outcome> outcomes(ranges.size(), kUnreadable);
  for (auto& [some, reads] : by_extent | std::views::values) {
    if (in_hand) in_hand->volume = reads.front().id.volume;
    try {
      context_.store.read(reads, urgency_of(ranges[some.front()], work), stop);
    } catch (const Error& error) {
      spdlog::debug("a read failed: {}", error.what());
    }
    if (stop.stop_requested()) break;
    for (const auto& [i, done] : std::views::zip(some, reads)) {
      if (done.length) outcomes[i] = done.checksum ? 0 : *done.length;
      count(ranges[i], done.length.has_value());
      if (tier_of(done.id.volume) == kRaw && ranges[i].purpose != Range::kRepair)
        disk_reads_ += done.disk_reads;
    }
  }
  return outcomes;
}

bool Holder::read(const FragmentFile& frame, std::span<const Address> ranges, std::span<char> out,
                  const std::function<void()>& on_miss) {
  bool sound = false;
  try {
    if (!frame.read_if_cached(ranges[0].offset, out)) {
      on_miss();
      frame.read_unchecked(ranges[0].offset, out);
    }
    sound = std::ranges::all_of(ranges, [&](const Address& range) {
      return checksum(bytes_of(out).substr(range.offset - ranges[0].offset, range.length)) == range.checksum;
    });
  } catch (const Error& error) {
    spdlog::debug("a read failed: {}", error.what());
  }
  count({frame.id(), ranges[0].offset, static_cast<uint32_t>(out.size())}, sound);
  return sound;
}

void Holder::count(const Range& range, bool sound) {
  if (!sound) return suspect_(range.id);
  const Tier tier = tier_of(range.id.volume);
  (range.purpose == Range::kRepair ? repair_bytes_read_ : *bytes_read_[tier]) += range.length;
  if (tier == kRaw && range.purpose == Range::kRecord) ++records_read_;
}

}  // namespace corrow::cluster
