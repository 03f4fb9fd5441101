#pragma once

#include "base/api.h"
#include "etcd/client.h"

namespace corrow::etcd {

// An etcd snapshot with every commit that has returned so far, in pieces in the column `raw`.
// Its last note says `done` only if the other members confirm its source.
std::unique_ptr<Download> download_backup(Client& client);

}  // namespace corrow::etcd
