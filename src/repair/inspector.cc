#include "repair/inspector.h"

#include <spdlog/spdlog.h>

#include <random>

namespace corrow::cluster {
namespace {

constexpr size_t kMostSuspects = 1024;
constexpr size_t kLossesAtOnce = 64;
// What opening a file costs a disk, in bytes read.
constexpr size_t kSeekBytes = 16 << 10;

}  // namespace

std::optional<Inspector::Loss> Inspector::inspect(uint64_t id, const std::optional<NumberSet>& to_read,
                                                  const std::function<void(size_t)>& pace) {
  // The record comes before the listing: what it shows as committed was on the disk by then.
  const VolumePtr volume = context_.map.volume(id);
  const auto slot = volume ? slot_of(*volume, context_.self) : std::nullopt;
  if (!slot) return std::nullopt;
  const NumberSet expected = live_objects(*volume) - volume->slots(*slot).missing();
  std::vector<uint32_t> sound;
  for (const FragmentStore::Entry& entry : context_.store.list(id)) {
    const uint32_t object = entry.id.object;
    if (!entry.finished || entry.id.index != fragment_in_slot(*volume, *slot) ||
        !contains(expected, object)) {
      continue;
    }
    const bool trusted = to_read && !contains(*to_read, object);
    if (trusted || context_.store.verify(entry.id, pace)) sound.push_back(object);
  }
  NumberSet lost = expected - set_of(std::move(sound));
  return is_empty(lost) ? std::nullopt : std::optional(Loss{id, *slot, std::move(lost)});
}

void Inspector::report(std::span<const Loss> losses) {
  for (const auto some : losses | std::views::chunk(kLossesAtOnce)) {
    size_t count = 0;
    context_.catalog.transact([&](Transaction& transaction) {
      size_t news_count = 0;
      for (const Loss& loss : some) {
        edit_volume(transaction, loss.volume, [&](Volume& volume) {
          Slot& slot = *volume.mutable_slots(loss.slot);
          const NumberSet news = (loss.objects & live_objects(volume)) - slot.missing();
          if (slot.node() != context_.self || is_empty(news)) return false;
          *slot.mutable_missing() = missing_objects(volume, slot) | news;
          news_count += numbers_in(news).size();
          return true;
        });
      }
      count = std::max(count, news_count);
    });
    if (count > 0) spdlog::warn("{} fragments on this disk are lost or damaged, and will be repaired", count);
    context_.counters["fragments_lost"] += count;
  }
}

void Inspector::take_inventory() {
  std::vector<Loss> losses;
  for (const uint64_t id : context_.map.holdings()) {
    if (auto loss = inspect(id, NumberSet(), nullptr)) losses.push_back(*std::move(loss));
  }
  report(losses);
}

void Inspector::tick(const std::stop_token& stop) {
  if (!scrubbing_.valid() && Clock::now() >= next_scrub_) {
    scrubbing_ = std::async(std::launch::async, &Inspector::scrub, this, stop);
  } else if (scrubbing_.valid() && scrubbing_.wait_for(0s) == std::future_status::ready) {
    next_scrub_ = Clock::now() + context_.options.scrub_pause;
    scrubbing_.get();
  }
  follow_up();
}

void Inspector::suspect(FragmentId id) {
  std::lock_guard lock(mutex_);
  if (suspects_.size() < kMostSuspects) suspects_.insert(id);
}

void Inspector::follow_up() {
  std::map<uint64_t, std::vector<uint32_t>> objects;
  {
    std::lock_guard lock(mutex_);
    for (const FragmentId& id : std::exchange(suspects_, {})) objects[id.volume].push_back(id.object);
  }
  try {
    // The reader may know of a commit that this node does not.
    if (!objects.empty()) context_.catalog.sync();
    for (const auto& [id, numbers] : objects) {
      if (const auto loss = inspect(id, set_of(numbers), [](size_t) {})) report({&*loss, 1});
    }
  } catch (const Error&) {
    for (const auto& [id, numbers] : objects) {
      for (const uint32_t number : numbers) suspect({id, number});
    }
    throw;
  }
}

// In random order, so that a node which restarts often still gets round to all of its disk.
void Inspector::scrub(const std::stop_token& stop) {
  std::vector<uint64_t> ids(std::from_range, context_.map.holdings());
  std::ranges::shuffle(ids, std::mt19937_64(random_id()));
  Counter& scrubbed = context_.counters["scrub_bytes_read"];
  for (const uint64_t id : ids) {
    const auto loss = inspect(id, std::nullopt, [&](size_t bytes) {
      scrubbed += bytes;
      scrub_rate_.pay(std::max(bytes, kSeekBytes), stop);
    });
    if (!loss) continue;
    // follow_up() reports it, and keeps trying while the catalog is out of reach.
    std::lock_guard lock(mutex_);
    for (const uint32_t number : numbers_in(loss->objects)) suspects_.insert({id, number});
  }
}

}  // namespace corrow::cluster
