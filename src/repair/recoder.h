#pragma once

#include <future>

#include "volumes/reader.h"
#include "volumes/writer.h"

namespace corrow::cluster {

// Once the cluster is large enough for the code, it turns the volumes of copied packs whose first slot this
// node holds into stripes, one at a time.
class Recoder {
 public:
  Recoder(Context context, Reader& reader) : context_(context), reader_(reader) {}

  // Starts on a volume if one is due. The work goes on until it is done or `stop` is set. For one thread at a
  // time.
  void tick(const std::stop_token& stop);

 private:
  struct Sighting {
    Kv::Revision revision = 0;
    Clock::time_point since;
  };

  std::optional<uint64_t> find_due();

  Context context_;
  Reader& reader_;
  Writer writer_{context_};  // Its own, so that the stripes of a volume have consecutive numbers.
  std::map<uint64_t, Sighting> sightings_;
  Clock::time_point next_look_;
  std::future<void> work_;
};

}  // namespace corrow::cluster
