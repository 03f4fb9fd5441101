#include "catalog/catalog.h"

#include <algorithm>
#include <condition_variable>
#include <list>

#include "base/mandate.h"
#include "base/threads.h"
#include "catalog/rights_fence.h"
#include "catalog/urgent.h"

namespace corrow {
namespace {

constexpr Duration kLongestLag = 3s;
constexpr Duration kLongestTransaction = 10s;
constexpr Duration kUsualLag = 50ms;

struct Subscriber {
  std::string prefix;
  std::function<void(const std::string&)> changed;
};

// A commit on its way, and whether the watch has reported it.
struct Awaited {
  const std::vector<Kv::Change>& changes;
  bool landed = false;
};

// Spreads out writers that keep colliding.
void back_off(int tries) {
  if (tries < 3) return;
  std::this_thread::sleep_for(std::chrono::microseconds(random_id() % (250 << std::min(tries, 12))));
}

bool breaks_any(const CatalogView& view, const std::vector<Kv::Guard>& guards) {
  return std::ranges::any_of(guards, [&](const Kv::Guard& guard) {
    const Record* record = view.find(guard.key);
    return (record ? record->changed() : 0) != guard.changed;
  });
}

}  // namespace

struct Catalog::State {
  explicit State(Kv& kv) : kv(kv) {}

  // Replaces the copy with a fresh listing. Returns the old copy.
  Records load() {
    const Kv::Listing listing = kv.list();
    Records fresh;
    for (const Kv::Entry& entry : listing.entries)
      fresh.insert(fresh.end(), Record::make(entry.key, entry.value, entry.changed));
    std::unique_lock lock(records_mutex);
    revision = listing.revision;
    return std::exchange(records, std::move(fresh));
  }

  void reload() {
    Records old = load();
    std::vector<std::string> changed;
    for (const auto& record : records) {
      const auto before = old.extract(record->key());
      if (!before || before.value()->changed() != record->changed()) changed.emplace_back(record->key());
    }
    for (const auto& erased : old) changed.emplace_back(erased->key());
    announce(revision, changed);
  }

  void apply(Kv::Revision at, std::vector<Kv::Change> changes) {
    {
      std::lock_guard lock(awaited_mutex);
      for (Awaited& commit : awaited)
        commit.landed = commit.landed || std::ranges::contains_subrange(changes, commit.changes);
    }
    std::vector<std::string> changed;
    {
      std::unique_lock lock(records_mutex);
      for (Kv::Change& change : changes) {
        records.erase(change.key);
        if (change.value) records.insert(Record::make(change.key, *change.value, at));
        changed.push_back(std::move(change.key));
      }
      revision = at;
    }
    announce(at, changed);
  }

  void announce(Kv::Revision at, const std::vector<std::string>& changed) {
    {
      std::lock_guard lock(subscribers_mutex);
      for (const Subscriber& subscriber : subscribers) {
        for (const std::string& key : changed) {
          if (key.starts_with(subscriber.prefix)) subscriber.changed(key);
        }
      }
    }
    std::lock_guard lock(progress_mutex);
    announced = at;
    progress.notify_all();
  }

  void follow(const std::stop_token& stop) {
    try {
      kv.watch(revision, stop, std::bind_front(&State::apply, this));
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
      reload();
    }
  }

  bool reaches(Kv::Revision wanted, Clock::time_point deadline) {
    std::unique_lock lock(progress_mutex);
    return progress.wait_until(lock, deadline, [&] { return announced >= wanted; });
  }

  void wait_for(Kv::Revision wanted) {
    if (!reaches(wanted, Clock::now() + kLongestLag)) {
      fail(Fault::kRetry, "this node's copy of the catalog is behind");
    }
  }

  // Whether the copy soon shows why a commit was refused. Its next try then needs no sync.
  bool shows_breach(const std::vector<Kv::Guard>& guards) {
    const auto deadline = Clock::now() + kUsualLag;
    Kv::Revision seen = 0;
    do {
      const CatalogView view(records_mutex, records, revision);
      if (breaks_any(view, guards)) return true;
      seen = view.revision();
    } while (Clock::now() < deadline && reaches(seen + 1, deadline));
    return false;
  }

  // Tells of `changes`, which must outlive the result.
  std::shared_ptr<const Awaited> await(const std::vector<Kv::Change>& changes) {
    std::lock_guard lock(awaited_mutex);
    const auto entry = awaited.insert(awaited.end(), {changes});
    return {&*entry, [this, entry](const Awaited*) {
              std::lock_guard ended(awaited_mutex);
              awaited.erase(entry);
            }};
  }

  bool has_landed(const Awaited& commit) {
    std::lock_guard lock(awaited_mutex);
    return commit.landed;
  }

  Kv& kv;

  std::mutex awaited_mutex;
  std::list<Awaited> awaited;

  mutable std::shared_mutex records_mutex;
  Records records;  // Only the follower writes these two.
  Kv::Revision revision = 0;
  std::function<void(Transaction&)> precondition;

  std::mutex subscribers_mutex;
  std::list<Subscriber> subscribers;

  std::mutex progress_mutex;
  std::condition_variable progress;
  Kv::Revision announced = 0;

  std::timed_mutex contenders;
  std::timed_mutex urgent_contenders;
  std::jthread follower;
};

struct Catalog::Proposal {
  std::vector<Kv::Guard> guards;
  std::vector<Kv::Change> changes;
  std::exception_ptr refusal;
};

Catalog::Catalog(Kv& kv) : state_(std::make_unique<State>(kv)) {
  state_->load();
  state_->announced = state_->revision;
  state_->follower = run_periodically("catalog", 100ms, std::bind_front(&State::follow, state_.get()));
}

Catalog::~Catalog() = default;

CatalogView Catalog::view() const { return {state_->records_mutex, state_->records, state_->revision}; }

void Catalog::sync() { state_->wait_for(state_->kv.revision()); }

bool Catalog::wait_past(Kv::Revision seen, Clock::time_point deadline) {
  return state_->reaches(seen + 1, deadline);
}

Catalog::Proposal Catalog::propose(const std::function<void(Transaction&)>& body) const {
  CatalogView current = view();
  Transaction transaction(current);
  try {
    if (state_->precondition) state_->precondition(transaction);
    if (Mandate::applies()) last_change_of_rights(transaction);
    body(transaction);
  } catch (const Error&) {
    return {.refusal = std::current_exception()};
  }
  Proposal proposal;
  for (const auto& [key, message] : transaction.writes_) {
    proposal.changes.push_back({key, message ? std::optional(message->SerializeAsString()) : std::nullopt});
    // Guarding writes too means that a try which timed out can't land on top of a later one.
    transaction.reads_.insert(key);
  }
  for (const std::string& key : transaction.reads_) {
    const Record* record = current.find(key);
    proposal.guards.push_back({key, record ? record->changed() : 0});
  }
  // Erasing what does not exist would make no revision to wait for.
  std::erase_if(proposal.changes,
                [&](const Kv::Change& change) { return !change.value && !current.find(change.key); });
  check(proposal.guards.size() <= Kv::kMaxOperations, "a transaction is within the catalog's limit");
  return proposal;
}

void Catalog::transact(const std::function<void(Transaction&)>& body) {
  const auto deadline = Clock::now() + kLongestTransaction;
  std::unique_lock turn(Urgent::applies() ? state_->urgent_contenders : state_->contenders, std::defer_lock);
  int conflicts = 0;
  bool is_outdone = false;
  for (int tries = 0;; ++tries) {
    // Writers on this node that keep colliding take turns, so that only one of them competes with other
    // nodes.
    if (conflicts >= 2 && !turn && !turn.try_lock_until(deadline)) {
      fail(Fault::kRetry, "the catalog is busy with other changes");
    }
    const bool synced = !std::exchange(is_outdone, false) && tries > 0;
    try {
      if (synced) sync();
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry || Clock::now() > deadline) throw;
      back_off(tries);
      continue;
    }
    Proposal proposal = propose(body);
    try {
      if (!proposal.changes.empty()) Mandate::check();  // On a view no older than the proposal's guards.
    } catch (const Error&) {
      proposal = {.refusal = std::current_exception()};
    }
    if (proposal.changes.empty()) {
      if (!synced) continue;
      if (proposal.refusal) std::rethrow_exception(proposal.refusal);
      return;
    }
    try {
      const auto awaited = state_->await(proposal.changes);
      if (auto revision = state_->kv.commit(proposal.guards, proposal.changes)) {
        state_->wait_for(*revision);
        if (state_->has_landed(*awaited)) return;
      }
      ++conflicts;
      is_outdone = state_->shows_breach(proposal.guards);
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry) throw;
    }
    if (Clock::now() > deadline) fail(Fault::kRetry, "the catalog did not take a change in time");
    back_off(tries);
  }
}

void Catalog::set_precondition(std::function<void(Transaction&)> precondition) {
  std::lock_guard lock(state_->records_mutex);
  state_->precondition = std::move(precondition);
}

std::shared_ptr<void> Catalog::subscribe(std::string prefix,
                                         std::function<void(const std::string&)> changed) {
  State& state = *state_;
  std::lock_guard lock(state.subscribers_mutex);
  auto entry = state.subscribers.insert(state.subscribers.end(), {std::move(prefix), std::move(changed)});
  return {&*entry, [&state, entry](void*) {
            std::lock_guard lock(state.subscribers_mutex);
            state.subscribers.erase(entry);
          }};
}

}  // namespace corrow
