#include "etcd/roll.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "etcd/names.h"

namespace corrow::etcd {
namespace {

constexpr Duration kLeastHeadStart = 10ms;
constexpr Duration kSilence = 300ms;

std::set<Bytes> members_in(const api::MemberListResponse& list) {
  std::set<Bytes> members;
  for (const api::Member& member : list.members()) members.insert(member.SerializeAsString());
  return members;
}

}  // namespace

struct Roll::Entry {
  explicit Entry(Link& member) : member(member) {}
  bool is_busy() const { return awaited > 0 && !broken; }

  Link& member;
  grpc::ClientContext context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<api::WatchRequest, api::WatchResponse>> stream;
  api::WatchResponse response;
  int64_t watches = 0;  // etcd numbers them from 0.

  std::optional<grpc::ClientContext> list_context;
  api::MemberListResponse list;
  grpc::Status status;

  int awaited = 0;  // Parts of the last question.
  Clock::time_point asked_at;
  bool is_asked = false;  // In this call.
  bool broken = false;
  Kv::Revision revision = 0;
};

struct Roll::Step {
  Entry& entry;
  std::function<void()> next;
};

Roll::Roll(Client& client) : client_(client) {
  Link& first = client.best();
  client.read_seats(first, client.patience());
  Context context(client.patience());
  api::MemberListResponse list;
  expect_ok(first.cluster.MemberList(&context, {}, &list));
  members_ = members_in(list);
  // The leader's node of an earlier release would not tell witnesses of a learner before it votes.
  const auto is_fit = [](const api::Member& member) {
    return !member.is_learner() && std::ranges::contains(member.client_urls(), kRelayUrl);
  };
  if (!std::ranges::all_of(list.members(), is_fit)) fail(Fault::kRetry, "the members are changing");
  for (const NodeId voter : client.voters()) entries_.emplace_back(client.link(voter));

  for (Entry& entry : entries_) {
    entry.awaited = 1;
    entry.stream = entry.member.watch.AsyncWatch(&entry.context, &queue_, step(entry, [this, &entry] {
      --entry.awaited;
      listen(entry);
    }));
  }
  std::set<uint64_t> present;
  if (!collect(entries_.size()).empty() && !have_shrunk_) {
    for (const Entry& entry : entries_) {
      if (entry.list.header().cluster_id() == list.header().cluster_id())
        present.insert(entry.list.header().member_id());
    }
  }
  usual_time_ = {};
  if (present.size() == entries_.size() && std::cmp_equal(present.size(), list.members_size())) return;
  close();
  fail(Fault::kRetry, "not all members answer");
}

Roll::~Roll() { close(); }

void Roll::close() {
  for (Entry& entry : entries_) {
    entry.broken = true;
    entry.context.TryCancel();
    if (entry.list_context) entry.list_context->TryCancel();
  }
  while (steps_ > 0) advance(Clock::now() + 1s);
}

// A tag for the queue. Without `next`, it ends a part of a question.
void* Roll::step(Entry& entry, std::function<void()> next) {
  ++steps_;
  return new Step{entry, std::move(next)};
}

// Takes one step. False if none is ready by then.
bool Roll::advance(Clock::time_point deadline) {
  void* tag = nullptr;
  bool ok = false;
  if (queue_.AsyncNext(&tag, &ok, deadline_in(deadline - Clock::now())) != grpc::CompletionQueue::GOT_EVENT)
    return false;
  --steps_;
  const std::unique_ptr<Step> done(static_cast<Step*>(tag));
  done->entry.broken |= !ok;
  if (!done->entry.broken) done->next ? done->next() : void(--done->entry.awaited);
  return true;
}

void Roll::listen(Entry& entry) {
  entry.stream->Read(&entry.response, step(entry, [this, &entry] {
    entry.revision = entry.response.header().revision();
    --entry.awaited;
    listen(entry);
  }));
}

// A member sends a commit to its watchers just before it counts the revision, and only the end of a watch
// waits for both. So the question is to make a watch and cancel it.
void Roll::ask(Entry& entry) {
  entry.is_asked = true;
  entry.asked_at = Clock::now();
  entry.awaited = 4;  // The writes, their two answers, and the list.
  api::WatchRequest make;
  make.mutable_create()->set_key(kAllKeys);
  entry.stream->Write(make, grpc::WriteOptions().set_buffer_hint(), step(entry, [this, &entry] {
                        api::WatchRequest cancel;
                        cancel.mutable_cancel()->set_id(entry.watches++);
                        entry.stream->Write(cancel, step(entry));
                      }));
  entry.member.cluster.AsyncMemberList(&entry.list_context.emplace(), {}, &queue_)
      ->Finish(&entry.list, &entry.status, step(entry, [this, &entry] {
        --entry.awaited;
        entry.broken = !entry.status.ok() || !std::ranges::includes(members_, members_in(entry.list));
        have_shrunk_ |= std::cmp_less(entry.list.members_size(), members_.size());
      }));
}

// The revisions of at least `enough` members, or none. The others are asked only if those are late.
std::vector<Kv::Revision> Roll::collect(size_t enough) {
  const auto start = Clock::now();
  const auto give_up = start + 2 * client_.patience();
  auto deadline = std::min(start + std::max(kLeastHeadStart, 2 * usual_time_), give_up);
  const auto has_answered = [](const Entry& entry) { return entry.is_asked && entry.awaited == 0; };
  for (Entry& entry : entries_) entry.is_asked = false;
  while (true) {
    std::vector<Kv::Revision> revisions;
    size_t sound = 0;
    for (Entry& entry : entries_ | std::views::filter(std::not_fn(&Entry::broken))) {
      if (has_answered(entry)) revisions.push_back(entry.revision);
      if ((++sound <= enough || deadline == give_up) && !entry.is_asked && !entry.is_busy()) ask(entry);
    }
    if (sound < enough) return {};
    if (revisions.size() >= enough) {
      entries_.sort([&](const Entry& a, const Entry& b) { return has_answered(a) && !has_answered(b); });
      usual_time_ = (7 * usual_time_ + (Clock::now() - start)) / 8;
      return revisions;
    }
    if (!advance(deadline) && std::exchange(deadline, give_up) == give_up) return {};
  }
}

std::optional<Kv::Revision> Roll::call() {
  const size_t may_be_absent = std::min(client_.witnesses_needed() - 1, (entries_.size() - 1) / 2);
  const std::vector<Kv::Revision> revisions = collect(entries_.size() - may_be_absent);
  return revisions.empty() ? std::nullopt : std::optional(std::ranges::max(revisions));
}

Kv::Revision Roll::highest() const {
  return std::ranges::max(entries_ | std::views::transform(&Entry::revision));
}

bool Roll::review() {
  // An answer that had arrived may lead to a further step.
  if (advance(Clock::now())) {
    while (advance(Clock::now())) {
    }
  } else {
    for (const Entry& entry : entries_) {
      if (entry.is_busy() && Clock::now() > entry.asked_at + kSilence) Client::pass_over(entry.member);
    }
  }
  return !have_shrunk_ && std::ranges::none_of(entries_, &Entry::broken);
}

}  // namespace corrow::etcd
