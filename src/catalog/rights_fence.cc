#include "catalog/rights_fence.h"

#include "keys.pb.h"

namespace corrow {

void raise_rights_fence(Transaction& transaction) { transaction.put(kRightsFence, proto::RightsFence()); }

Kv::Revision last_change_of_rights(Transaction& transaction) {
  transaction.get<proto::RightsFence>(kRightsFence);
  const Record* fence = transaction.unguarded().find(kRightsFence);
  return fence ? fence->changed() : 0;
}

}  // namespace corrow
