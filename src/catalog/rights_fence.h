#pragma once

#include "catalog/catalog.h"

// Every change of rights rewrites one record, and every commit under a Mandate depends on that record.
namespace corrow {

inline const std::string kRightsFence = "rights/changed";

// For a transaction that may take a right away. No commit that was prepared before it can land after it.
void raise_rights_fence(Transaction& transaction);

// The revision of the last change of rights, or 0. The transaction then depends on it.
Kv::Revision last_change_of_rights(Transaction& transaction);

}  // namespace corrow
