#pragma once

#include "base/api.h"
#include "base/threads.h"
#include "volumes/objects.h"
#include "worker/admission.h"
#include "worker/seal.h"

namespace corrow {

// The operation `fetch`: raw records by address, in the order asked, read a few batches ahead of the client.
class Fetches {
 public:
  Fetches(ObjectReader& reader, Seal seal) : reader_(reader), seal_(seal) {}

  void add_operations(Api& api);

 private:
  ObjectReader& reader_;
  const Seal seal_;
  Admission admission_{"fetches", {.each_user = 16, .all = 64}};
  // Apart, so that a user's large fetch leaves room for small ones.
  Admission bulk_admission_{"parts of large fetches", {.each_user = 16, .all = 64}};
  ThreadPool threads_{512};
};

}  // namespace corrow
