#include "cluster/address_check.h"

#include <algorithm>

#include "base/text.h"
#include "membership/calls.h"

namespace corrow::cluster {
namespace {

// The request is a node's id. The reply is empty unless a process that serves answers at its address.
constexpr std::string_view kIsServedMethod = "storage.is_served";
constexpr Duration kIsServedTimeout = 500ms;
// As kIncarnationMethod, but of the node whose id is the request. The reply is empty if none answers there.
constexpr std::string_view kWhoAnswersMethod = "storage.who_answers";
constexpr Duration kIncarnationTimeout = 5s;
constexpr size_t kWitnesses = 3;  // Any two may fail.
constexpr Duration kTick = 50ms;

// The others call the address that is on record.
bool is_on_record(Context context) {
  const NodeAddress& self = context.options.self;
  const auto member = context.catalog.view().get<Member>(member_key(self.id));
  return member && member->host() == self.host && member->peer_port() == self.peer_port;
}

// Asks some nodes that are up about this one. Returns their replies, as soon as one `settles` the matter.
std::vector<Bytes> ask_witnesses(Context context, std::string_view method, Duration timeout,
                                 const std::function<bool(const Bytes&)>& settles,
                                 const std::stop_token& stop = {}) {
  const std::vector<NodeId> witnesses = context.map.roster()->others_up(context.self);
  Calls calls(context.peers);
  size_t asked = 0;
  for (const NodeId node : witnesses | std::views::take(kWitnesses))
    calls.start(asked++, node, method, std::to_string(context.self), timeout);
  std::vector<Bytes> replies;
  while (asked > 0 && !stop.stop_requested() && std::ranges::none_of(replies, settles)) {
    for (Calls::Answer& answer : calls.wait(kTick)) {
      --asked;
      if (answer.reply) replies.push_back(*std::move(answer.reply));
    }
  }
  return replies;
}

}  // namespace

std::string unreached(const NodeAddress& self) {
  return std::format(
      "the other nodes don't find this process at {}; open that port, or leave this machine off if it was "
      "replaced",
      host_and_port(self.host, self.peer_port));
}

void answer_as_incarnation(Context context) {
  context.peers.serve(
      std::string(kIncarnationMethod),
      [own = context.incarnation](const Bytes&, const std::stop_token&) { return std::to_string(own); });
}

void serve_address_checks(Context context) {
  context.peers.serve(std::string(kIsServedMethod), [context](const Bytes& request, const std::stop_token&) {
    const auto node = leading_number<NodeId>(request);
    const bool served = node == context.self ||
                        context.peers.start_call(node, kIsServedMethod, request, kIsServedTimeout).get();
    return Bytes(served ? "served" : "");
  });
  context.peers.serve(
      std::string(kWhoAnswersMethod), [context](const Bytes& request, const std::stop_token&) {
        const auto node = leading_number<NodeId>(request);
        return context.peers.start_call(node, kIncarnationMethod, {}, kIncarnationTimeout).get().value_or("");
      });
}

void require_vacancy(Context context) {
  const NodeAddress& self = context.options.self;
  if (!is_on_record(context) || !(*context.map.roster())[self.id].up) return;
  const std::vector<Bytes> replies =
      ask_witnesses(context, kIsServedMethod, 2 * kIsServedTimeout, [](const Bytes&) { return true; });
  if (replies.empty() || replies.front().empty()) return;
  fail(Fault::kInput, "another process answers as node {} at {}; stop that one first, or leave this one off",
       self.id, host_and_port(self.host, self.peer_port));
}

std::optional<bool> address_leads_here(Context context, Duration patience, const std::stop_token& stop) {
  if (!is_on_record(context)) return std::nullopt;
  const auto is_own = [&](const Bytes& reply) { return reply == std::to_string(context.incarnation); };
  const std::vector<Bytes> replies = ask_witnesses(context, kWhoAnswersMethod, patience, is_own, stop);
  if (std::ranges::any_of(replies, is_own)) return true;
  return replies.size() == kWitnesses ? std::optional(false) : std::nullopt;
}

}  // namespace corrow::cluster
