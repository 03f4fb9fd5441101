#include "volumes/upload.h"

#include <algorithm>
#include <ranges>

#include "base/no_room.h"
#include "base/plain.h"
#include "membership/calls.h"
#include "volumes/holder.h"

namespace corrow::cluster {
namespace {

constexpr size_t kPartsAtOnce = 3;
constexpr size_t kSmallBytes = 1 << 20;
constexpr Duration kLongerThanAHiccup = 2s;
constexpr Duration kTick = 10ms;
constexpr int kMostTriesCounted = 8;
constexpr Duration kLongestUsualPart = 1250ms;
// About what a part costs to send to three nodes again, on a slow and busy network.
constexpr Duration kForEachFurtherPart = 500ms;
// A refused part waits half as long again as it has, within these.
constexpr Duration kLeastPause = 50ms;
constexpr Duration kLongestPause = 1s;

// One fragment on its way to one node.
struct Stream {
  NodeId node;
  uint64_t incarnation;
  FragmentId id;
  std::string_view bytes;
  size_t sent = 0;  // Parts.
  size_t synced = 0;
  Clock::time_point last_alive = Clock::now();
  Duration took{};  // Until it was done, or so far; less the allowance for its size.

  size_t parts() const { return std::max<size_t>(1, (bytes.size() + kCallBytes - 1) / kCallBytes); }
  bool done() const { return synced == parts(); }
  // The last part makes the fragment readable, so it waits for all others.
  bool may_send() const { return sent < parts() && sent - synced < (sent + 1 == parts() ? 1 : kPartsAtOnce); }

  Bytes request_for(size_t part) const {
    const PutHeader header{id, static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(part * kCallBytes)};
    Bytes request(bytes_of(std::span(&header, 1)));
    request += bytes.substr(header.offset, kCallBytes);
    return request;
  }
};

struct Part {
  Stream* stream;
  size_t number;
  Clock::time_point began = Clock::now();
  std::optional<Clock::time_point> due = began;  // Set while it waits to be sent.
};

}  // namespace

WritePatience::WritePatience(const Health& health, int tries, size_t fragment_bytes)
    : usual(std::min(health.usual(Work::kWrite), kLongestUsualPart)),
      for_size(static_cast<int>(fragment_bytes / (kCallBytes + 1)) * kForEachFurtherPart) {
  const Duration least = std::min(tries, kMostTriesCounted) * Health::late_after(Work::kWrite, {});
  silence = std::max(least, Health::late_after(Work::kWrite, usual)) + for_size;
  part = std::max(10 * least, 3 * silence);
}

// The median, unless that could be one of two slow nodes.
Duration usual_among(std::vector<Duration> took) {
  std::ranges::sort(took);
  return took.at(std::min((took.size() - 1) / 2, took.size() - 3));
}

std::optional<UploadFailure> upload(Peers& peers, Stragglers& stragglers, std::string_view method,
                                    const Place& place, std::span<const std::string_view> fragments,
                                    int tries) {
  Health& health = peers.health();
  const WritePatience patience(health, tries, fragments.back().size());
  std::vector<Stream> streams;
  for (uint32_t slot = 0; slot < place.nodes.size(); ++slot) {
    const uint32_t index = fragments.size() == 1 ? 0 : slot;
    const FragmentId id{place.object.volume, place.object.number, index};
    streams.push_back({place.nodes[slot], place.incarnations[slot], id, fragments[index]});
  }
  std::vector<Part> parts;  // By tag.
  const bool is_hasty = tries <= kTriesThatLeaveLaggards;
  bool may_leave = place.spare_lag && tries <= 2 * kTriesThatLeaveLaggards &&
                   fragments.back().size() <= (is_hasty ? kCallBytes : kSmallBytes);
  const auto start = Clock::now();
  const auto failure = [&](const Stream& stream, std::string reason) {
    health.failed(stream.node, Work::kWrite, Clock::now() - start);
    return UploadFailure{stream.node, std::move(reason)};
  };
  Calls calls(peers);
  while (!std::ranges::all_of(streams, &Stream::done)) {
    for (Stream& stream : streams) {
      while (stream.may_send()) parts.push_back({&stream, stream.sent++});
      if (stream.done() || !peers.stalled(stream.node)) stream.last_alive = Clock::now();
      if (Clock::now() - stream.last_alive > patience.silence) return failure(stream, "it does not answer");
    }
    for (auto [tag, part] : std::views::enumerate(parts)) {
      if (!part.due || Clock::now() < *part.due) continue;
      const Duration left = part.began + patience.part - *std::exchange(part.due, std::nullopt);
      if (left <= 0s) return failure(*part.stream, no_room().what());
      calls.start(tag, part.stream->node, method, part.stream->request_for(part.number), left);
    }
    const std::vector<Calls::Answer> answers = calls.wait(kTick);
    const Duration waited = std::max(Clock::now() - start - patience.for_size, Duration());
    for (Stream& stream : streams) {
      if (!stream.done()) stream.took = waited;
    }
    const Duration usual = std::max(
        patience.usual, usual_among({std::from_range, streams | std::views::transform(&Stream::took)}));
    for (const Calls::Answer& answer : answers) {
      auto& [stream, number, began, due] = parts[answer.tag];
      if (!answer.reply && is_no_room(answer.reply.error())) {
        may_leave &= is_hasty;  // A node that is busy with loads is not slow.
        due = answer.arrived + std::clamp<Duration>((answer.arrived - began) / 2, kLeastPause, kLongestPause);
        continue;
      }
      if (!answer.reply) return failure(*stream, answer.reply.error().what());
      if (*answer.reply != std::to_string(stream->incarnation))
        return failure(*stream, "another process answered in its place");
      health.learn(Work::kWrite, answer.arrived - began);
      if (++stream->synced < stream->parts()) continue;
      if (stream->bytes.size() <= kSmallBytes && stragglers.note(stream->node, waited, usual)) {
        health.overdue(stream->node, Work::kWrite, waited);
      } else {
        health.answered(stream->node, Work::kWrite, waited, usual);
      }
    }
    const Duration late_by = waited - Health::late_after(Work::kWrite, usual);
    if (late_by <= 0s) continue;
    auto laggards = streams | std::views::filter(std::not_fn(&Stream::done));
    for (const Stream& stream : laggards) health.overdue(stream.node, Work::kWrite, waited);
    if (may_leave && late_by > *place.spare_lag + (is_hasty ? 0s : kLongerThanAHiccup) && !laggards.empty())
      return UploadFailure{laggards.front().node, "it is far slower than the others"};
  }
  return std::nullopt;
}

}  // namespace corrow::cluster
