#include "gateway/longest_queue.h"

#include "branch.pb.h"
#include "gateway/grid.h"

namespace corrow {
namespace {

constexpr std::string_view kQueueMethod = "queue_news";
constexpr Duration kBelief = 1500ms;
constexpr Duration kRenewal = 500ms;

}  // namespace

LongestQueue::LongestQueue(NodeId self, Transport& transport) : self_(self), transport_(transport) {
  transport.serve(std::string(kQueueMethod), [this](const Bytes& request, const std::stop_token&) {
    hear(request);
    return Bytes();
  });
}

void LongestQueue::set_nodes(std::span<const NodeId> nodes) {
  const Grid grid(self_, nodes.size());
  std::lock_guard lock(mutex_);
  heads_ = {self_};
  leaves_.clear();
  for (const NodeId node : grid.neighbours(nodes)) {
    if (node != self_) (grid.branch_of(node) == grid.branch_of(self_) ? leaves_ : heads_).push_back(node);
  }
}

void LongestQueue::note_own(Duration wait) {
  std::unique_lock lock(mutex_);
  const Duration left = believed_until_ - Clock::now();
  const bool is_named = left > 0s && news_.node == self_;
  const Duration to_beat = left > 0s && !is_named ? news_.wait : 0s;
  if (wait < to_beat + kMargin || (is_named && kBelief - left < kRenewal)) return;
  const std::vector<NodeId> heads = heads_;
  lock.unlock();
  proto::QueueNews news;
  news.set_node(self_);
  news.set_wait_ns(wait / 1ns);
  for (const NodeId head : heads) {
    news.set_head(head);
    transport_.call(head, kQueueMethod, news.SerializeAsString(), kBelief, {}, [](const Reply&) {});
  }
}

std::optional<LongestQueue::News> LongestQueue::news() const {
  std::lock_guard lock(mutex_);
  return Clock::now() < believed_until_ ? std::optional(news_) : std::nullopt;
}

void LongestQueue::hear(const Bytes& request) {
  proto::QueueNews message;
  check(message.ParseFromString(request), "the news of a queue parses");
  const News news{message.node(), message.head(), message.wait_ns() * 1ns};
  std::unique_lock lock(mutex_);
  const auto now = Clock::now();
  if (now < believed_until_ && news.node != news_.node && news.wait <= news_.wait) return;
  news_ = news;
  believed_until_ = now + kBelief;
  if (news.head != self_) return;
  const std::vector<NodeId> leaves = leaves_;
  lock.unlock();
  for (const NodeId leaf : leaves)
    transport_.call(leaf, kQueueMethod, request, kBelief, {}, [](const Reply&) {});
}

}  // namespace corrow
