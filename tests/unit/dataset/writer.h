#pragma once

#include "site.h"
#include "volumes/volume.h"

namespace corrow::dataset {

// A live run's writer, which may move between gateways.
struct Writer {
  Site& site;
  uint32_t run;
  std::string name = "writer";
  size_t node = 0;

  Json open() const { return site[node].act("open_run", identity()); }
  Json close() const { return site[node].act("close_run", identity()); }
  Json append(const Events& events, Nanos until, const Json& more = Json::object()) const {
    Json request = identity();
    request["until"] = until;
    request.update(more);
    return site[node].send("append", upload_of(make_batches(events, 7)), request);
  }
  Json identity() const { return {{"run", run}, {"writer", name}}; }
};

// Retries as a client does.
inline Json until_answered(const std::function<Json()>& call) {
  while (true) {
    try {
      return call();
    } catch (const Error& error) {
      if (error.fault() != Fault::kRetry) throw;
    }
  }
}

// As a sweep or a repair does.
inline void seal_written_volumes(Gateway& gateway) {
  for (const ObjectId& object : gateway.writer.written()) {
    gateway.catalog.transact([&](Transaction& transaction) {
      cluster::edit_volume(transaction, object.volume, [](cluster::Volume& volume) {
        const bool was_open = !volume.sealed();
        volume.set_sealed(true);
        return was_open;
      });
    });
  }
}

}  // namespace corrow::dataset
