#include "etcd/renewal_probe.h"

#include "base/error.h"

namespace corrow::etcd {
namespace {

constexpr size_t kWitnesses = 3;  // One more than may be at fault themselves.
constexpr uint64_t kNoLease = 0;  // Only the leader can say that it does not exist.

}  // namespace

bool RenewalProbe::blames_leader(const std::vector<NodeId>& followers) {
  std::vector<NodeId> untried = followers;
  std::erase_if(untried, [this](NodeId node) { return failed_.contains(node); });
  if (!untried.empty()) {
    if (!std::ranges::contains(untried, through_)) through_ = untried.front();
    try {
      Context context(timeout_);
      renew_lease(client_.link(through_), context, kNoLease);
      reset();
      return false;
    } catch (const Error&) {
      failed_.insert(through_);
    }
  }
  if (failed_.size() < kWitnesses && untried.size() > 1) return false;
  return !std::exchange(failed_, {}).empty();
}

}  // namespace corrow::etcd
