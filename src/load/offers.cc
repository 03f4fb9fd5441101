#include "load/offers.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/text.h"
#include "catalog/rights_fence.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

constexpr std::string_view kOffers = "offer/";
// Once a transaction has this many keys and runs it takes no further offer, which may have as many keys
// again.
constexpr size_t kEnoughInCommit = Kv::kMaxOperations / 4;
constexpr size_t kKeysOfLoad = 4;
constexpr Duration kLeastStep = 200ms;
// Between looks, for each load ahead.
constexpr Duration kPause = 500us;
constexpr size_t kMostPauses = 20;

std::string offer_key(uint64_t write) { return std::format("{}{:016x}", kOffers, write); }

struct Queued {
  Kv::Revision since;
  uint64_t write;
  std::shared_ptr<const pb::Offer> offer;
};

// The earliest first.
std::vector<Queued> queue_of(const CatalogView& view, const std::string& dataset) {
  std::vector<Queued> queue;
  view.scan<pb::Offer>(kOffers, [&](const std::string& key, const auto& offer) {
    if (offer->dataset() == dataset)
      queue.push_back(
          {view.find(key)->changed(), leading_number<uint64_t>(key.substr(kOffers.size()), 16), offer});
  });
  std::ranges::stable_sort(queue, {}, &Queued::since);
  return queue;
}

// `added` has the runs that this transaction has put in the table, in any order.
bool admits(Transaction& transaction, const RunTable& table, const RunTable& added, const pb::Offer& offer) {
  if (table.last_removal > offer.revision() || table.staged) return false;
  const std::vector runs(std::from_range, offer.runs());
  for (const pb::Change::Run& run : runs) {
    const RunTable::Entry* saved = table.find(run.run());
    if (table.is_live(run.run()) || (saved != nullptr && saved->changed > offer.revision()) ||
        std::ranges::contains(added.closed, run.run(),
                              [](const RunTable::Entry& entry) { return entry.id.run; }))
      return false;
  }
  try {
    check_placement(transaction, table, runs);
    check_placement(transaction, added, runs);
  } catch (const Error& error) {
    if (error.fault() != Fault::kConflict) throw;
    return false;
  }
  return true;
}

// Most loads leave nothing to release, and need no commit of their own to end. Releases would collide with
// other writes to the same volumes. Returns how many keys of `staged/` it has erased.
size_t end_staging(Transaction& transaction, uint64_t write, pb::Staging staging) {
  const CatalogView& view = transaction.unguarded();
  std::vector<std::string> keys;
  int unused = 0;
  view.scan<pb::Staged>(key::staged(write), [&](const std::string& key, const auto& staged) {
    keys.push_back(key);
    if (staged->raw_of_runs().empty()) unused += staged->objects_size();
  });
  view.scan<pb::Segment>(key::segments(write), [&](const std::string&, const auto&) { --unused; });
  if (unused != 0 || keys.size() > kEnoughInCommit) {
    transaction.put(key::staging(write), std::move(staging));
    return 0;
  }
  for (const std::string& key : keys) transaction.erase(key);
  transaction.erase(key::staging(write));
  return keys.size();
}

}  // namespace

void put_offer(Transaction& transaction, uint64_t write, pb::Offer offer) {
  transaction.put(offer_key(write), std::move(offer));
}

void withdraw_offer(Transaction& transaction, uint64_t write) { transaction.erase(offer_key(write)); }

bool is_offered(const CatalogView& view, uint64_t write) { return view.find(offer_key(write)) != nullptr; }

void publish_offers(Context& context, Transaction& transaction, const std::string& dataset, uint64_t write,
                    const AgreedTime& time) {
  const auto table = context.tables.latest(transaction, dataset);
  const std::vector<Queued> queue = queue_of(transaction.unguarded(), dataset);
  const auto own = std::ranges::find(queue, write, &Queued::write);
  if (own == queue.end()) return;
  for (const Queued& passed : std::span(queue.begin(), own) | std::views::take(kEnoughInCommit))
    withdraw_offer(transaction, passed.write);
  RunTable added{.revision = table->revision};
  const Kv::Revision rights_changed = last_change_of_rights(transaction);
  size_t size = 0;
  for (auto next = own; next != queue.end() && size < kEnoughInCommit; ++next) {
    const pb::Offer& offer = *next->offer;
    withdraw_offer(transaction, next->write);
    size += kKeysOfLoad + offer.runs_size();
    if (next->since < rights_changed) continue;  // Its load offers it again, if its user still may.
    const auto staging = transaction.get<pb::Staging>(key::staging(next->write));
    if (!staging || staging->state() != pb::Staging::OPEN || transaction.get<pb::Receipt>(offer.receipt()) ||
        !admits(transaction, *table, added, offer))
      continue;
    const std::vector runs(std::from_range, offer.runs());
    put_change(transaction, dataset, added, time, runs);
    sign_change(transaction, dataset, added, offer.author());
    put_receipt(transaction, offer.receipt(), next->write);
    size += end_staging(transaction, next->write, published(*staging, runs));
    ++added.revision;
    for (const pb::Change::Run& run : runs)
      added.closed.push_back({.id = {run.write(), run.run()}, .span = from_record(run.span())});
  }
}

QueuePlace::QueuePlace(Context& context, std::string dataset, uint64_t write)
    : context_(context), dataset_(std::move(dataset)), write_(write) {}

// Twice as many step in each time, so even a long queue of dead loads is soon passed.
Duration QueuePlace::patience() const { return std::bit_width(ahead_) * step_; }

void QueuePlace::pause() const { std::this_thread::sleep_for(std::min(ahead_, kMostPauses) * kPause); }

void QueuePlace::wait(Duration commit_time, const std::function<bool()>& gone) {
  step_ = kLeastStep + 2 * commit_time;
  ahead_ = 1;
  std::optional<uint64_t> seen;
  for (auto moved = Clock::now(); !gone() && Clock::now() - moved < patience(); pause()) {
    const CatalogView view = context_.catalog.view();
    if (!is_offered(view, write_)) return;
    const uint64_t revision = latest_revision(view, dataset_);
    if (std::exchange(seen, revision) == revision) continue;
    moved = Clock::now();
    const std::vector<Queued> queue = queue_of(view, dataset_);
    ahead_ = std::ranges::find(queue, write_, &Queued::write) - queue.begin();
  }
}

// A note takes longer than a commit: it is written first, perhaps to a new volume.
void QueuePlace::wait_for_notes(uint64_t revision) const {
  const auto deadline = Clock::now() + 3 * patience();
  while (noted_revision(context_.catalog.view(), dataset_) < revision && Clock::now() < deadline) pause();
}

}  // namespace corrow::dataset
