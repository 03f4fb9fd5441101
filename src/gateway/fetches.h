#pragma once

#include "base/api.h"
#include "base/directory.h"
#include "base/threads.h"
#include "gateway/broadcast.h"
#include "volumes/objects.h"
#include "worker/admission.h"
#include "worker/seal.h"

namespace corrow {

// The operation `fetch`: raw records by address, in the order asked, read a few batches ahead of the client.
// And `holders`, by which a client can ask the nodes that have them.
class Fetches {
 public:
  // Throws kDenied if a restriction hides one of the records.
  using Guard = std::function<void(ThreadPool&, const Caller&, std::span<const Address>)>;

  Fetches(const Catalog& catalog, const Directory& directory, RosterNow roster, ObjectReader& reader,
          Seal seal, Guard guard)
      : catalog_(catalog),
        directory_(directory),
        roster_(std::move(roster)),
        reader_(reader),
        seal_(seal),
        guard_(std::move(guard)) {}

  void add_operations(Api& api);

 private:
  Json holders(const Json& request) const;

  const Catalog& catalog_;
  const Directory& directory_;
  const RosterNow roster_;
  ObjectReader& reader_;
  const Seal seal_;
  const Guard guard_;
  Admission admission_{"fetches", {.each_user = 16, .all = 64}};
  // Apart, so that a user's large fetch leaves room for small ones.
  Admission bulk_admission_{"parts of large fetches", {.each_user = 16, .all = 64}};
  ThreadPool threads_{512};
};

}  // namespace corrow
