#include "cluster/upload.h"

#include <algorithm>

#include "base/plain.h"
#include "cluster/calls.h"
#include "cluster/holder.h"

namespace corrow::cluster {
namespace {

constexpr size_t kPartsAtOnce = 3;
constexpr Duration kTick = 10ms;

// One fragment on its way to one node.
struct Stream {
  NodeId node;
  FragmentId id;
  std::string_view bytes;
  size_t sent = 0;  // Parts.
  size_t synced = 0;
  Clock::time_point last_alive = Clock::now();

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

}  // namespace

std::optional<UploadFailure> upload(Peers& peers, ObjectId object, std::span<const NodeId> nodes,
                                    std::span<const std::string_view> fragments, size_t uncached,
                                    WritePace& pace, int tries) {
  const WritePace::Patience patience = pace.patience(tries, fragments.back().size());
  std::vector<Stream> streams;
  for (uint32_t slot = 0; slot < nodes.size(); ++slot) {
    const uint32_t index = fragments.size() == 1 ? 0 : slot;
    streams.push_back({nodes[slot], {object.volume, object.number, index}, fragments[index]});
  }
  std::vector<std::pair<Stream*, Clock::time_point>> parts;  // By tag, with the time of sending.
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
    }
    for (const Calls::Answer& answer : calls.wait(kTick)) {
      const auto [stream, sent] = parts[answer.tag];
      if (!answer.reply) return UploadFailure{stream->node, answer.reply.error().what()};
      ++stream->synced;
      pace.observe(answer.arrived - sent);
    }
  }
  return std::nullopt;
}

}  // namespace corrow::cluster
