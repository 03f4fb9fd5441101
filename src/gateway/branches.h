#pragma once

#include <mutex>
#include <unordered_map>

#include "base/counters.h"
#include "base/transport.h"

namespace corrow {

// Makes many calls for slices by way of one other node, the head of their branch. A gateway then sends and
// receives about the square root of the packets that it would, and needs as few connections. A head decides
// nothing and looks into nothing. Close `transport` before destroying it. Safe to use from many threads.
//
// The head returns all answers together. If some are far later than most, it sends the others ahead, so the
// gateway learns which calls it is really waiting for. It has sent news of some kind by kLongestSilence.
class Branches {
 public:
  static constexpr Duration kLongestSilence = 600ms;

  struct Leaf {
    NodeId node = 0;
    Bytes rest;  // Of its request.
  };
  struct Answer {
    uint32_t leaf = 0;
    Reply reply;
    Duration took{};
  };
  // Must not block. After an error, the answers that are missing won't come.
  using OnNews = std::function<void(std::expected<std::vector<Answer>, Error>)>;

  Branches(NodeId self, Transport& transport, Counters& counters);

  // What the requests of all leaves begin with, in the form that all calls of a search share.
  static SharedBytes share(Bytes common);
  // Returns at once.
  void call(NodeId head, const SharedBytes& common, std::vector<Leaf> leaves, Duration timeout,
            std::stop_token cancel, OnNews on_news);

 private:
  Bytes lead(const Bytes& request, const std::stop_token& abandoned);
  void hear(const Bytes& news);

  const NodeId self_;
  Transport& transport_;
  Counter& led_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, OnNews> listeners_;  // By call.
};

}  // namespace corrow
