#include "repair/inspector.h"

#include <spdlog/spdlog.h>

namespace corrow::cluster {
namespace {

constexpr size_t kMostSuspects = 1024;
constexpr size_t kLossesAtOnce = 64;
// A start reads the tables of the extents that have changed since, and a scrub goes back by this much.
constexpr Duration kBetweenSummaries = 30s;
constexpr Duration kPauseForFetch = 500ms;

}  // namespace

std::optional<Inspector::Loss> Inspector::inspect(uint64_t id, const NumberSet& to_read) {
  // The record comes before the listing: what it shows as committed was on the disk by then.
  const VolumePtr volume = context_.map.volume(id);
  const auto slot = volume ? slot_of(*volume, context_.self) : std::nullopt;
  if (!slot) return std::nullopt;
  const NumberSet expected = live_objects(*volume) - volume->slots(*slot).missing();
  const uint32_t index = fragment_in_slot(*volume, *slot);
  const NumberSet held = objects_in(context_.store.extents(id)[index]);
  std::vector<uint32_t> damaged = numbers_in(expected & held & to_read);
  std::erase_if(damaged,
                [&](uint32_t object) { return context_.store.verify({id, object, index}, [](size_t) {}); });
  NumberSet lost = (expected - held) | set_of(std::move(damaged));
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
    if (auto loss = inspect(id, NumberSet())) losses.push_back(*std::move(loss));
  }
  report(losses);
}

void Inspector::tick(const std::stop_token& stop) {
  const std::vector<Disks::Store> stores = context_.store.stores();
  for (const Disks::Store& store : stores)
    patrols_.try_emplace(store, context_.options.scrub_bytes_per_second);
  for (auto next = patrols_.begin(); next != patrols_.end();) {
    const auto at = next++;
    auto& [store, own] = *at;
    if (own.running.valid()) {
      if (own.running.wait_for(0s) == std::future_status::ready) own.running.get();
    } else if (!std::ranges::contains(stores, store)) {
      patrols_.erase(at);
    } else if (Clock::now() >= std::min(own.next_scrub, own.next_summary)) {
      own.running = std::async(std::launch::async, &Inspector::patrol, this, store, std::ref(own), stop);
    }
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
      if (const auto loss = inspect(id, set_of(numbers))) report({&*loss, 1});
    }
  } catch (const Error&) {
    for (const auto& [id, numbers] : objects) {
      for (const uint32_t number : numbers) suspect({id, number});
    }
    throw;
  }
}

// Scrubs if that is due, until the pass ends or it is time for a summary.
void Inspector::patrol(const Disks::Store& store, Patrol& patrol, const std::stop_token& stop) {
  if (Clock::now() >= patrol.next_summary) {
    patrol.next_summary = Clock::now() + kBetweenSummaries;
    store->save_summary();
  }
  while (Clock::now() >= patrol.next_scrub && Clock::now() < patrol.next_summary &&
         std::ranges::contains(context_.store.stores(), store)) {
    if (store->serves_bulk() && patrol.leeway.spend(kPauseForFetch, Clock::now())) {
      if (!sleep_for(kPauseForFetch, stop)) return;
      continue;
    }
    const FragmentStore::Scrubbed step = store->scrub(stop);
    context_.counters["scrub_bytes_read"] += step.bytes;
    std::unique_lock lock(mutex_);
    suspects_.insert_range(step.suspects);
    lock.unlock();
    patrol.rate.pay(step.bytes, stop);
    if (!step.ends_pass) continue;
    patrol.next_scrub = Clock::now() + context_.options.scrub_pause;
    take_inventory();
  }
}

}  // namespace corrow::cluster
