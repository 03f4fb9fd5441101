#include "relay/relayed_kv.h"

#include <ranges>

#include "base/address.h"
#include "base/threads.h"
#include "catalog/urgent.h"

namespace corrow::relay {
namespace {

// For each node of the cluster. So all relays together have at most 10,000 polls a second, however many
// commits there are, and a crowd that waits for them makes 1,000 rounds.
constexpr Duration kPollPeriod = 100us;
constexpr Duration kRoundPause = 1ms;
constexpr Duration kLeastRoundPause = 50ms;
// A poll that brings several commits is followed by as many periods, up to this.
constexpr Duration kLongestBusyPause = 50ms;

wire::Request request_to(wire::Request::Kind kind) {
  wire::Request request;
  request.set_kind(kind);
  return request;
}

void unpack(const wire::Answer& page, std::vector<Kv::Entry>& entries) {
  size_t taken = 0;
  const auto take = [&](size_t size) {
    return page.entries().substr(std::exchange(taken, taken + size), size);
  };
  for (const auto [key, value, changed] :
       std::views::zip(page.key_sizes(), page.value_sizes(), page.changed()))
    entries.push_back({take(key), take(value), changed});
}

}  // namespace

RelayedKv::RelayedKv(Store& store, Guide& guide, Transport& transport, size_t nodes, size_t log_bytes)
    : store_(store),
      guide_(guide),
      upstream_(store, log_bytes),
      caller_(guide, transport, std::max(kLeastRoundPause, static_cast<int>(nodes) * kRoundPause)),
      poll_period_(static_cast<int>(nodes) * kPollPeriod) {}

// The watch must take the same way as the calls, whose answers tell it when it is behind.
bool RelayedKv::is_direct() {
  const bool direct = guide_.relays().empty();
  std::unique_lock lock(mutex_);
  if (direct == watches_directly_) return direct;
  const std::stop_source watch = watch_;
  lock.unlock();
  watch.request_stop();
  return direct;
}

// Any answer may bring commits.
std::optional<wire::Answer> RelayedKv::ask(wire::Request request, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const std::optional<Position> from = received_;
  lock.unlock();
  if (from) request.set_after(from->revision);
  const bool is_bulk = request.kind() != wire::Request::FOLLOW && !Urgent::applies();
  std::optional<wire::Answer> answer = caller_.ask(std::move(request), stop);
  if (!answer || !from) return answer;
  if (is_bulk && answer->commits_size() > 0) informed_at_ = Clock::now();
  const auto contradicts = [&](const Position& known) {
    const Revision ahead = known.revision - from->revision;
    if (!known.checksum || ahead < 0 || ahead > answer->commits_size()) return false;
    if (ahead == 0) return answer->has_overlap() && answer->overlap() != known.checksum;
    return checksum(answer->commits(ahead - 1)) != known.checksum;
  };
  lock.lock();
  // Other answers may have brought commits meanwhile.
  if (contradicts(*from) || (received_ && contradicts(*received_))) {
    lock.unlock();
    guide_.outdate("the voter that this node followed had another history than the next");
  }
  Revision previous = from->revision;
  for (Bytes& commit : *answer->mutable_commits()) {
    if (!received_ || previous++ != received_->revision) continue;
    received_ = {previous, checksum(commit)};
    inbox_.push_back(std::move(commit));
  }
  if (!inbox_.empty()) changed_.notify_all();
  return answer;
}

Kv::Revision RelayedKv::revision() {
  const Revision followed = followed_;
  std::optional<wire::Answer> answer;
  while (!answer && !is_direct()) answer = ask(request_to(wire::Request::SYNC));
  const Revision revision = answer ? answer->revision() : upstream_.revision({});
  if (revision < followed) guide_.outdate("the catalog's revision has gone back");
  return revision;
}

std::optional<Kv::Revision> RelayedKv::commit(const std::vector<Guard>& guards,
                                              const std::vector<Change>& changes) {
  while (!is_direct()) {
    wire::Request request = request_to(wire::Request::COMMIT);
    for (const Guard& guard : guards) {
      wire::Request::Guard& sent = *request.add_guards();
      sent.set_key(guard.key);
      sent.set_changed(guard.changed);
    }
    request.set_changes(encode(changes));
    if (const auto answer = ask(std::move(request)))
      return answer->has_revision() ? std::optional(answer->revision()) : std::nullopt;
  }
  return upstream_.commit(guards, changes, {}, [] { return false; });
}

Kv::Listing RelayedKv::list() {
  std::optional<Listing> listing;
  while (!listing) listing = is_direct() ? store_.list() : list_from_relays();
  followed_ = listing->revision;
  return *std::move(listing);
}

// A page shows its relay's copy as it is just then, which is never older than the first page's.
std::optional<Kv::Listing> RelayedKv::list_from_relays() {
  wire::Request request = request_to(wire::Request::LIST);
  std::vector<Entry> entries;
  Revision newest = 0;
  while (std::optional<wire::Answer> page = caller_.ask(request)) {
    if (!request.has_after()) request.set_after(page->revision());
    newest = std::max(newest, page->revision());
    unpack(*page, entries);
    if (!page->more()) {
      Listing listing{request.after(), std::move(entries)};
      if (!bring_up_to(newest, listing)) break;
      return listing;
    }
    request.set_first_key(entries.back().key + '\0');
  }
  return std::nullopt;
}

// A key that no commit since the first page has touched is the same on any page, and the commits give the
// rest. False if there are no relays.
bool RelayedKv::bring_up_to(Revision revision, Listing& listing) try {
  std::map<std::string, std::optional<Entry>> touched;
  wire::Request request = request_to(wire::Request::FOLLOW);
  while (listing.revision < revision) {
    request.set_after(listing.revision);
    const std::optional<wire::Answer> answer = caller_.ask(request);
    if (!answer) return false;
    for (const Bytes& commit : answer->commits()) {
      ++listing.revision;
      for (auto& [key, value] : decode(commit))
        touched[key] =
            value.transform([&](Bytes& it) { return Entry{key, std::move(it), listing.revision}; });
    }
  }
  std::vector<Entry>& entries = listing.entries;
  std::erase_if(entries, [&](const Entry& entry) { return touched.contains(entry.key); });
  const auto untouched = std::ssize(entries);
  for (auto& [key, entry] : touched) {
    if (entry) entries.push_back(*std::move(entry));
  }
  std::ranges::inplace_merge(entries, entries.begin() + untouched, {}, &Entry::key);
  return true;
} catch (const Error& error) {
  throw Error(error.fault() == Fault::kMissing ? Fault::kRetry : error.fault(), error.what());
}

void RelayedKv::watch(Revision after, const std::stop_token& stop, const Upstream::Apply& apply) {
  followed_ = after;
  const auto pass_on = [&](Revision revision, std::vector<Change> changes) {
    followed_ = revision;  // Before anyone can see it.
    apply(revision, std::move(changes));
  };
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    const std::stop_source this_way = watch_ = {};
    const bool direct = watches_directly_ = guide_.relays().empty();
    received_ = direct ? std::nullopt : std::optional(Position{followed_});
    inbox_.clear();
    lock.unlock();
    const std::stop_callback on_stop(stop, [&] { this_way.request_stop(); });
    if (direct) {
      upstream_.watch(followed_, this_way.get_token(), pass_on);
    } else {
      follow_relays(followed_, this_way.get_token(), pass_on);
    }
  }
}

// A second thread polls, so that a relay which is silent holds up no commit that another call brings.
void RelayedKv::follow_relays(Revision after, const std::stop_token& stop, const Upstream::Apply& apply) {
  std::optional<Error> failure;
  const std::jthread poller([&](const std::stop_token& ended) {
    while (!ended.stop_requested() && !is_direct()) {
      try {
        poll(ended);
      } catch (...) {
        if (current_error().fault() == Fault::kRetry && sleep_for(kLeastRoundPause, ended)) continue;
        std::lock_guard lock(mutex_);
        failure = current_error();
        return changed_.notify_all();
      }
    }
  });
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !inbox_.empty() || failure; }) && !stop.stop_requested()) {
    if (inbox_.empty()) throw Error(*failure);
    const std::vector<Bytes> commits = std::exchange(inbox_, {});
    lock.unlock();
    changed_.notify_all();
    for (const Bytes& commit : commits) apply(++after, decode(commit));
    lock.lock();
  }
}

void RelayedKv::poll(const std::stop_token& stop) {
  const auto start = Clock::now();
  const std::optional<wire::Answer> answer = ask(request_to(wire::Request::FOLLOW), stop);
  if (answer && !answer->more()) {
    const Duration pause =
        std::max(poll_period_, std::min(answer->commits_size() * poll_period_, kLongestBusyPause));
    sleep_for(start + pause - Clock::now(), stop);
    sleep_for(informed_at_.load() + pause - Clock::now(), stop);
  }
  std::unique_lock lock(mutex_);
  changed_.wait(lock, stop, [this] { return inbox_.empty(); });
}

}  // namespace corrow::relay
