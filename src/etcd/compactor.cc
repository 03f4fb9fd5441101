#include "etcd/compactor.h"

namespace corrow::etcd {

void Compactor::step(Link& leader, int64_t revision) {
  if (Clock::now() < due_at_) return;
  due_at_ = Clock::now() + history_;
  const int64_t target = std::exchange(noted_, revision) - 1;
  if (target <= compacted_) return;
  api::RevisionRequest request;
  request.set_revision(target);
  Context context(2s);
  api::Nothing response;
  const grpc::Status status = leader.kv.Compact(&context, request, &response);
  if (!is_compacted(status)) expect_ok(status);  // Another leader may have gone further.
  compacted_ = target;
}

}  // namespace corrow::etcd
