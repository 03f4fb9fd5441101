#include "relay/commit_queue.h"

#include <algorithm>
#include <future>
#include <map>
#include <ranges>

#include "base/error.h"
#include "relay/wire.h"

namespace corrow::relay {
namespace {

// A larger commit goes alone.
constexpr size_t kMostKeys = Kv::kMaxOperations / 4;
constexpr size_t kMostBytes = Kv::kMaxCommitBytes / 16;

// The keys of the commits that go together.
class Footprint {
 public:
  bool is_within_limits() const { return keys_ <= kMostKeys && bytes_ <= kMostBytes; }

  bool collides(const Store::Commit& commit) const {
    return std::ranges::any_of(commit.changes, [&](const auto& it) { return changed_.contains(it.key); }) ||
           std::ranges::any_of(commit.guards, [&](const auto& it) {
             const auto known = changed_.find(it.key);
             return known != changed_.end() && known->second;
           });
  }

  void add(const Store::Commit& commit) {
    keys_ += commit.guards.size() + commit.changes.size();
    for (const Kv::Guard& guard : commit.guards) {
      changed_.emplace(guard.key, false);
      bytes_ += guard.key.size();
    }
    for (const auto& [key, value] : commit.changes) {
      changed_[key] = true;
      bytes_ += key.size() + (value ? value->size() : 0);
    }
  }

 private:
  std::map<std::string_view, bool> changed_;
  size_t keys_ = 0;
  size_t bytes_ = 0;
};

}  // namespace

struct CommitQueue::Waiting {
  // Its thread may destroy this as soon as it has the outcome.
  std::promise<Outcome> take_promise() { return std::move(outcome); }

  Store::Commit commit;
  const std::function<bool()>& is_doomed;
  std::stop_source leave;  // Ends its wait for a turn.
  std::promise<Outcome> outcome;
};

CommitQueue::Outcome CommitQueue::commit(Store::Commit commit, const std::function<bool()>& is_doomed,
                                         const std::stop_token& stop) {
  Waiting own{commit, is_doomed};
  std::future<Outcome> outcome = own.outcome.get_future();
  std::unique_lock lock(mutex_);
  waiting_.push_back(&own);
  lock.unlock();
  const std::stop_callback on_stop(stop, [&] { own.leave.request_stop(); });
  auto turn = turns_.enter(kLongestHold, own.leave.get_token());
  lock.lock();
  const bool is_taken_along = std::erase(waiting_, &own) == 0;
  if (!is_taken_along && !turn) fail(Fault::kRetry, "the catalog is busy with other changes");
  std::vector<Waiting*> group = is_taken_along ? std::vector<Waiting*>() : take_group(own);
  lock.unlock();
  send(std::move(group));
  turn.reset();
  return outcome.get();
}

// Needs the lock.
std::vector<CommitQueue::Waiting*> CommitQueue::take_group(Waiting& first) {
  std::vector group{&first};
  Footprint footprint;
  footprint.add(first.commit);
  waiting_.remove_if([&](Waiting* next) {
    if (!footprint.is_within_limits() || footprint.collides(next->commit)) return false;
    footprint.add(next->commit);
    if (!footprint.is_within_limits()) return false;
    group.push_back(next);
    next->leave.request_stop();
    return true;
  });
  return group;
}

void CommitQueue::send(std::vector<Waiting*> group) {
  std::erase_if(group, [](Waiting* each) {
    if (!each->is_doomed()) return false;
    each->take_promise().set_value(std::nullopt);
    return true;
  });
  if (group.empty()) return;
  try {
    const std::vector outcomes =
        send_(std::vector(std::from_range, group | std::views::transform(&Waiting::commit)));
    for (const auto& [each, outcome] : std::views::zip(group, outcomes))
      each->take_promise().set_value(outcome);
  } catch (...) {
    for (Waiting* each : group) each->take_promise().set_exception(std::make_exception_ptr(current_error()));
  }
}

}  // namespace corrow::relay
