#include "gateway/branches.h"

#include "branch.pb.h"
#include "membership/calls.h"
#include "worker/slice_call.h"

namespace corrow {
namespace {

constexpr std::string_view kBranchMethod = "branch";
constexpr std::string_view kNewsMethod = "branch_news";
// The least that an answer waits for others to travel with.
constexpr Duration kLinger = 20ms;
constexpr size_t kMostHeldBytes = 1 << 20;
constexpr Duration kNewsTimeout = 10s;
constexpr Duration kLookForAbandonment = 100ms;

}  // namespace

Branches::Branches(NodeId self, Transport& transport, Counters& counters)
    : self_(self), transport_(transport), led_(counters["branch_calls"]) {
  transport.serve(std::string(kBranchMethod), std::bind_front(&Branches::lead, this));
  transport.serve(std::string(kNewsMethod), [this](const Bytes& news, const std::stop_token&) {
    hear(news);
    return Bytes();
  });
}

// Messages that are laid end to end parse as one.
SharedBytes Branches::share(Bytes common) {
  proto::BranchCall call;
  call.set_common(std::move(common));
  return std::make_shared<const Bytes>(call.SerializeAsString());
}

void Branches::call(NodeId head, const SharedBytes& common, std::vector<Leaf> leaves, Duration timeout,
                    std::stop_token cancel, OnNews on_news) {
  proto::BranchCall call;
  call.set_id(random_id());
  call.set_gateway(self_);
  call.set_timeout_ns(timeout / 1ns);
  for (Leaf& leaf : leaves) {
    proto::BranchCall::Leaf& sent = *call.add_leaves();
    sent.set_node(leaf.node);
    sent.set_rest(std::move(leaf.rest));
  }
  std::unique_lock lock(mutex_);
  listeners_[call.id()] = on_news;
  lock.unlock();
  transport_.call_after(common, head, kBranchMethod, call.SerializeAsString(), timeout, std::move(cancel),
                        [this, id = call.id(), on_news = std::move(on_news)](const Reply& reply) {
                          try {
                            if (!reply) throw Error(reply.error());
                            hear(*reply);
                          } catch (const Error& error) {
                            on_news(std::unexpected(Error(error.fault(), error.what())));
                          }
                          std::lock_guard ended(mutex_);
                          listeners_.erase(id);
                        });
}

void Branches::hear(const Bytes& news) {
  proto::BranchNews message;
  check(message.ParseFromString(news), "a branch's news parses");
  std::unique_lock lock(mutex_);
  const auto listener = listeners_.find(message.id());
  if (listener == listeners_.end()) fail(Fault::kRetry, "the search was abandoned");
  const OnNews on_news = listener->second;
  lock.unlock();
  std::vector<Answer> answers;
  for (proto::BranchNews::Answer& each : *message.mutable_answers()) {
    Bytes& body = *each.mutable_body();
    answers.emplace_back(each.leaf(),
                         each.has_fault() ? std::unexpected(Error(static_cast<Fault>(each.fault()), body))
                                          : Reply(std::move(body)),
                         each.took_ns() * 1ns);
  }
  on_news(std::move(answers));
}

Bytes Branches::lead(const Bytes& request, const std::stop_token& abandoned) {
  ++led_;
  proto::BranchCall call;
  check(call.ParseFromString(request), "a branch's call parses");
  const auto start = Clock::now();
  const auto common = std::make_shared<const Bytes>(std::move(*call.mutable_common()));
  cluster::Calls calls(transport_);
  // Its own call comes last, since the work on that would hold up the sending of the others.
  for (const bool own : {false, true}) {
    for (const auto& [index, leaf] : call.leaves() | std::views::enumerate) {
      if ((leaf.node() == self_) == own)
        calls.start(index, leaf.node(), kSliceMethod, leaf.rest(), call.timeout_ns() * 1ns, common);
    }
  }

  proto::BranchNews news;
  news.set_id(call.id());
  size_t held_bytes = 0;
  bool has_spoken = false;
  auto due = start + kLongestSilence;
  auto send_ahead = [&] {
    const Reply heard =
        transport_.start_call(call.gateway(), kNewsMethod, news.SerializeAsString(), kNewsTimeout).get();
    if (!heard) throw Error(heard.error());
    news.clear_answers();
    held_bytes = 0;
    has_spoken = true;
    due = Clock::time_point::max();
  };
  for (int left = call.leaves_size(); left > 0;) {
    end_if(abandoned);
    if (Clock::now() >= due) send_ahead();
    for (auto& [leaf, reply, arrived] : calls.wait(std::min(due - Clock::now(), kLookForAbandonment))) {
      if (held_bytes >= kMostHeldBytes) send_ahead();
      proto::BranchNews::Answer& answer = *news.add_answers();
      answer.set_leaf(leaf);
      answer.set_took_ns((arrived - start) / 1ns);
      if (!reply) answer.set_fault(std::to_underlying(reply.error().fault()));
      answer.set_body(reply ? *std::move(reply) : Bytes(reply.error().what()));
      held_bytes += answer.body().size();
      --left;
      if (has_spoken) due = std::min(due, arrived + kLinger);
      if (2 * left <= call.leaves_size()) due = std::min(due, arrived + std::max(kLinger, arrived - start));
    }
  }
  return news.SerializeAsString();
}

}  // namespace corrow
