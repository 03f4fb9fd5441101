#pragma once

#include "load/intake.h"
#include "load/places.h"

namespace corrow::dataset {

// Serves "load", "reprocess" and "trim". Safe to use from many threads.
class Loads {
 public:
  Loads(Context& context, Stagings& stagings);

  Json load(const Caller& caller, const Json& request, const Upload& upload);
  Json reprocess(const Caller& caller, const Json& request, const Upload& upload);
  Json trim(const Caller& caller, const Json& request);
  // Stores an upload as a load does, once `prepare` has made events of each batch. The rest is up to
  // `publish`. A repeat stores nothing.
  Json store(const Caller& caller, const Json& request, const Upload& upload, bool is_repeat,
             Encoder* encoder, const std::function<void(Batch&)>& prepare,
             const std::function<Json(Staging&, const Uploaded&, ThreadPool&)>& publish,
             Replaced replaced = {});
  // Call it regularly.
  void upkeep();

 private:
  // `base` is the table whose runs are replaced; by default the latest.
  Json run(const Caller& caller, const Json& request, const Upload& upload, bool reprocess, bool is_repeat,
           std::shared_ptr<const RunTable> base = nullptr);

  Context& context_;
  Stagings& stagings_;
  // Two thirds of `load_bytes` go to the loads' own buffers, which bounds their number. They share the rest.
  Places places_;
  LoadMemory memory_;
  // Workers spend much of their time waiting for disks on other machines.
  ThreadPool pool_{16 + core_count()};
};

}  // namespace corrow::dataset
