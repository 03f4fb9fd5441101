#pragma once

#include "volumes/context.h"

// A machine that was replaced may boot again, after its address has passed to its successor. It can still
// reach the catalog. These ask other nodes where the address leads, since a machine's own name may lead to
// itself.
namespace corrow::cluster {

// The reply is the incarnation that answers, in decimal.
inline constexpr std::string_view kIncarnationMethod = "storage.incarnation";

// What to tell the operator of a process that its address does not lead to.
std::string unreached(const NodeAddress& self);

// From now on this process says who it is, even if it fails to start.
void answer_as_incarnation(Context context);
// Starts answering the nodes that start later.
void serve_address_checks(Context context);

// Throws kInput if another process serves at this node's address. Nothing is unsafe if no node can tell.
void require_vacancy(Context context);
// Whether the node's address leads to this process; nullopt if too few nodes could tell within `patience`.
std::optional<bool> address_leads_here(Context context, Duration patience, const std::stop_token& stop = {});

}  // namespace corrow::cluster
