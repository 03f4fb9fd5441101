#pragma once

#include <arrow/flight/client.h>

#include <filesystem>
#include <functional>

#include "base/json.h"
#include "sim/program/batches.h"

namespace corrow::sim {

// Sends uploads to a cluster, as docs/protocol.md describes. For one thread.
class Uploader {
 public:
  // `config` is a client.toml. Uploads go to its nodes in turn, from `gateway` or, if that is empty, from
  // any.
  Uploader(const std::filesystem::path& config, const std::string& gateway, Duration patience);

  // Returns once the upload is saved. After a retryable failure it calls `batches` again and asks the next
  // node, until `patience` has passed since the first failure.
  void upload(const Json& request, const std::function<Batches()>& batches);

 private:
  arrow::Status try_node(const std::string& node, const Json& request, Batches batches) const;

  std::vector<std::string> nodes_;
  size_t next_node_;
  Duration patience_;
  arrow::flight::FlightClientOptions client_options_ = arrow::flight::FlightClientOptions::Defaults();
  arrow::flight::FlightCallOptions call_options_;
};

}  // namespace corrow::sim
