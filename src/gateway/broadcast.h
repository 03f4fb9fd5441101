#pragma once

#include "membership/peers.h"
#include "volumes/roster.h"

namespace corrow {

using RosterNow = std::function<std::shared_ptr<const cluster::Roster>()>;

// Takes one kind of news to all other nodes by way of the Grid, so it needs no new connections. News may be
// lost. Close `peers` before destroying it. Safe to use from many threads.
class Broadcast {
 public:
  // A head passes on only the news for which this is true.
  using Hear = std::function<bool(const Bytes& news)>;

  Broadcast(Peers& peers, RosterNow roster, std::string method, Hear hear);

  // Returns at once.
  void tell_all(const Bytes& news) const { tell(news, /*tells_heads=*/true); }

 private:
  void tell(const Bytes& news, bool tells_heads) const;

  Peers& peers_;
  const RosterNow roster_;
  const std::string method_;
};

}  // namespace corrow
