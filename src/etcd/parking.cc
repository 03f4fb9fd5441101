#include "etcd/parking.h"

#include <netdb.h>

#include "base/text.h"
#include "etcd/names.h"

namespace corrow::etcd {
namespace {

// The request is a node's id. The reply is empty unless its name resolves.
constexpr std::string_view kResolveMethod = "etcd.resolve";
constexpr Duration kTimeout = 2s;

bool resolves(const std::string& host) {
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, nullptr, &found) != 0) return false;
  freeaddrinfo(found);
  return true;
}

}  // namespace

void serve_name_checks(Transport& transport, const Directory& directory) {
  transport.serve(std::string(kResolveMethod), [&directory](const Bytes& request, const std::stop_token&) {
    const auto node = directory.find(leading_number<NodeId>(request));
    return Bytes(node && resolves(node->host) ? "resolves" : "");
  });
}

std::vector<Seat> unresolved_by(NodeId joiner, const std::vector<Seat>& seats, Transport& transport) {
  std::vector<Seat> unresolved;
  for (const Seat& seat : seats) {
    const Reply reply =
        transport.start_call(joiner, kResolveMethod, std::to_string(seat.node()), kTimeout).get();
    if (!reply || reply->empty()) unresolved.push_back(seat);
  }
  return unresolved;
}

void set_address(Link& leader, const Seat& seat, const Directory& directory) {
  api::MemberUpdateRequest request;
  request.set_id(seat.member());
  request.add_peer_urls(peer_url(directory, seat));
  Context context(kTimeout);
  api::Nothing response;
  expect_ok(leader.cluster.MemberUpdate(&context, request, &response));
}

}  // namespace corrow::etcd
