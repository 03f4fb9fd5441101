#include "volumes/busy_nodes.h"

#include "base/plain.h"

namespace corrow::cluster {
namespace {

constexpr Duration kFreshFor = 50ms;
// Pings find a paused node sooner.
constexpr Duration kPatience = 500ms;
constexpr std::string_view kBusyWith = "busy with ";

BusyNodes::Word word_in(std::string_view reply, ReadName read) {
  if (reply.empty()) return BusyNodes::Word::kNotBusy;
  for (size_t at = kBusyWith.size(); at < reply.size(); at += sizeof(read)) {
    if (reply.substr(at).starts_with(bytes_of(std::span(&read, 1)))) return BusyNodes::Word::kBusyWithIt;
  }
  return BusyNodes::Word::kBusyWithOthers;
}

}  // namespace

Bytes busy_reply(std::span<const ReadName> queued) { return Bytes(kBusyWith).append(bytes_of(queued)); }

BusyNodes::Word BusyNodes::word_on(NodeId node, ReadName read) {
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  Heard& heard = heard_[node];
  if (now - heard.at < kFreshFor) return word_in(heard.reply, read);
  if (heard.asked) return now - *heard.asked < kPatience ? Word::kAwaited : Word::kNotBusy;
  heard.asked = now;
  lock.unlock();
  peers_.call(node, kIsBusyMethod, {}, 4 * kPatience, {}, [this, &heard](const Reply& reply) {
    std::lock_guard answered(mutex_);
    heard = {reply.value_or(Bytes()), Clock::now()};
  });
  return Word::kAwaited;
}

}  // namespace corrow::cluster
