#include "cluster/upload.h"

#include <algorithm>
#include <ranges>

#include "base/plain.h"
#include "cluster/calls.h"
#include "cluster/holder.h"

namespace corrow::cluster {
namespace {

constexpr size_t kPartsAtOnce = 3;
constexpr Duration kTick = 10ms;
constexpr int kTriesThatLeaveLaggards = 3;  // Enough to get round two.

// One fragment on its way to one node.
struct Stream {
  NodeId node;
  uint64_t incarnation;
  FragmentId id;
  std::string_view bytes;
  size_t sent = 0;  // Parts.
  size_t synced = 0;
  Clock::time_point last_alive = Clock::now();
  Duration took{};  // Until it was done, or so far.

  size_t parts() const { return std::max<size_t>(1, (bytes.size() + kCallBytes - 1) / kCallBytes); }
  bool done() const { return synced == parts(); }
  // The last part makes the fragment readable, so it waits for all others.
  bool may_send() const { return sent < parts() && sent - synced < (sent + 1 == parts() ? 1 : kPartsAtOnce); }

  Bytes next_part() {
    const PutHeader header{id, static_cast<uint32_t>(bytes.size()),
                           static_cast<uint32_t>(sent++ * kCallBytes)};
    Bytes request(bytes_of(std::span(&header, 1)));
    request += bytes.substr(header.offset, kCallBytes);
    return request;
  }
};

// Tells `pace` of the nodes that the others wait for, and returns one of which that is news.
std::optional<NodeId> find_laggard(std::span<const Stream> streams, WritePace& pace,
                                   const WritePace::Patience& patience) {
  const Duration limit =
      patience.behind(streams | std::views::transform(&Stream::took) | std::ranges::to<std::vector>());
  std::optional<NodeId> found;
  for (const Stream& stream : streams) {
    if (stream.done() || stream.took <= limit || pace.lags(stream.node)) continue;
    pace.add_laggard(stream.node);
    found = stream.node;
  }
  return found;
}

}  // namespace

std::optional<UploadFailure> upload(Peers& peers, const Place& place,
                                    std::span<const std::string_view> fragments, size_t uncached,
                                    WritePace& pace, int tries) {
  const WritePace::Patience patience = pace.patience(tries, fragments.back().size());
  const auto& [object, nodes, incarnations] = place;
  std::vector<Stream> streams;
  for (uint32_t slot = 0; slot < nodes.size(); ++slot) {
    const uint32_t index = fragments.size() == 1 ? 0 : slot;
    streams.push_back(
        {nodes[slot], incarnations[slot], {object.volume, object.number, index}, fragments[index]});
  }
  std::vector<std::pair<Stream*, Clock::time_point>> parts;  // By tag, with the time of sending.
  const bool may_leave = tries <= kTriesThatLeaveLaggards && fragments.back().size() <= kCallBytes;
  const auto start = Clock::now();
  Calls calls(peers);
  while (!std::ranges::all_of(streams, &Stream::done)) {
    for (Stream& stream : streams) {
      while (stream.may_send()) {
        const std::string_view method =
            (stream.sent + 1) * kCallBytes <= uncached ? kPutUncachedMethod : kPutMethod;
        calls.start(parts.size(), stream.node, method, stream.next_part(), patience.part);
        parts.emplace_back(&stream, Clock::now());
      }
      if (stream.done() || !peers.stalled(stream.node)) stream.last_alive = Clock::now();
      if (Clock::now() - stream.last_alive > patience.stalled)
        return UploadFailure{stream.node, "it does not answer"};
      if (!stream.done()) stream.took = Clock::now() - start;
    }
    if (const auto laggard = find_laggard(streams, pace, patience); laggard && may_leave)
      return UploadFailure{*laggard, "it is far slower than the others", true};
    for (const Calls::Answer& answer : calls.wait(kTick)) {
      const auto [stream, sent] = parts[answer.tag];
      if (!answer.reply) return UploadFailure{stream->node, answer.reply.error().what()};
      if (!answer.reply->empty() && *answer.reply != std::to_string(stream->incarnation))
        return UploadFailure{stream->node, "another process answered in its place"};
      ++stream->synced;
      pace.observe(answer.arrived - sent);
    }
  }
  return std::nullopt;
}

}  // namespace corrow::cluster
