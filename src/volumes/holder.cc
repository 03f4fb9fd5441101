#include "volumes/holder.h"

#include <algorithm>

#include "base/plain.h"

namespace corrow::cluster {
namespace {

// A segment or a pack.
constexpr uint64_t kLargestReply = 1 << 30;

}  // namespace

Holder::Holder(Context context, std::function<void(FragmentId)> suspect)
    : context_(context),
      suspect_(std::move(suspect)),
      bytes_read_{&context.counters["index_bytes_read"], &context.counters["raw_bytes_read"]},
      records_read_(context.counters["raw_records_read"]),
      repair_bytes_read_(context.counters["repair_bytes_read"]) {}

void Holder::serve() {
  context_.peers.serve(std::string(kPutMethod), [this](const Bytes& request, const std::stop_token&) {
    return answer_put(request, Caching::kOn);
  });
  context_.peers.serve(std::string(kPutUncachedMethod), [this](const Bytes& request, const std::stop_token&) {
    return answer_put(request, Caching::kOff);
  });
  context_.peers.serve(std::string(kReadMethod),
                       [this](const Bytes& request, const std::stop_token&) { return answer_read(request); });
}

Bytes Holder::answer_put(std::string_view request, Caching caching) {
  PutHeader header;
  check(request.size() >= sizeof(header), "a put has a header");
  request.copy(reinterpret_cast<char*>(&header), sizeof(header));
  try {
    context_.store.write(header.id, header.length, header.offset, request.substr(sizeof(header)), caching);
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
    throw Error(Fault::kMissing, error.what());  // kRetry would mark this node as stalled, for reads too.
  }
  return std::to_string(context_.incarnation);
}

Bytes Holder::answer_read(std::string_view request) {
  check(request.size() % sizeof(Range) == 0, "a read is whole ranges");
  std::vector<Range> ranges(request.size() / sizeof(Range));
  request.copy(reinterpret_cast<char*>(ranges.data()), request.size());
  uint64_t size = ranges.size() * sizeof(Outcome);
  for (const Range& range : ranges) size += range.length;
  check(size <= kLargestReply, "a read's reply is of bounded size");

  Bytes reply;
  reply.resize_and_overwrite(size, [](char*, size_t whole) { return whole; });
  std::span<char> room = reply;
  std::vector<Outcome> outcomes;
  std::optional<FragmentFile> last;
  for (const Range& range : ranges) {
    const std::span<char> out = room.first(range.length);
    if (outcomes.emplace_back(read(range, out, last)) == kUnreadable) std::ranges::fill(out, 0);
    room = room.subspan(range.length);
  }
  std::ranges::copy(bytes_of(std::span(outcomes)), room.begin());
  return reply;
}

Outcome Holder::read(const Range& range, std::span<char> out, std::optional<FragmentFile>& last) {
  const Tier tier = tier_of(range.id.volume);
  try {
    if (!last || last->id() != range.id) last = context_.store.open(range.id);
    (range.purpose == Range::kRepair ? repair_bytes_read_ : *bytes_read_[tier]) += range.length;
    if (range.purpose != Range::kRecord) {
      last->read_blocks(range.offset, out);
      return last->length();
    }
    last->read(range.offset, out, range.checksum);
    if (tier == kRaw) ++records_read_;
    return 0;
  } catch (const Error&) {
    suspect_(range.id);
    return kUnreadable;
  }
}

}  // namespace corrow::cluster
