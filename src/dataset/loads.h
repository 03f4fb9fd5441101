#pragma once

#include <semaphore>

#include "dataset/load_memory.h"
#include "dataset/staging.h"

namespace corrow::dataset {

// Serves the uploads "load" and "reprocess". Safe to use from many threads.
class Loads {
 public:
  Loads(Context& context, Stagings& stagings);

  Json load(const Caller& caller, const Json& request, const Upload& upload) {
    return run(caller, request, upload, false);
  }
  Json reprocess(const Caller& caller, const Json& request, const Upload& upload) {
    return run(caller, request, upload, true);
  }
  // Call it regularly.
  void upkeep();

 private:
  Json run(const Caller& caller, const Json& request, const Upload& upload, bool reprocess);

  Context& context_;
  Stagings& stagings_;
  // Two thirds of `load_bytes` go to the loads' own buffers, which bounds their number. They share the rest.
  std::counting_semaphore<> slots_;
  LoadMemory memory_;
  // Workers spend much of their time waiting for disks on other machines.
  ThreadPool pool_{16 + core_count()};
};

}  // namespace corrow::dataset
