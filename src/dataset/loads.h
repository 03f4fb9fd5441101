#pragma once

#include <algorithm>
#include <semaphore>

#include "dataset/staging.h"

namespace corrow::dataset {

// Serves the uploads "load" and "reprocess". Safe to use from many threads.
class Loads {
 public:
  Loads(Context& context, Stagings& stagings) : context_(context), stagings_(stagings) {}

  Json load(const Caller& caller, const Json& request, const Upload& upload) {
    return run(caller, request, upload, false);
  }
  Json reprocess(const Caller& caller, const Json& request, const Upload& upload) {
    return run(caller, request, upload, true);
  }

 private:
  Json run(const Caller& caller, const Json& request, const Upload& upload, bool reprocess);

  Context& context_;
  Stagings& stagings_;
  // Each load's memory is bounded, and so is their number.
  std::counting_semaphore<> slots_{std::clamp(core_count(), 2U, 16U)};
  // Workers spend much of their time waiting for disks on other machines.
  ThreadPool pool_{16 + core_count()};
};

}  // namespace corrow::dataset
