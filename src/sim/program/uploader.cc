#include "sim/program/uploader.h"

#include <arrow/buffer.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

#include <algorithm>
#include <thread>

namespace corrow::sim {
namespace {

namespace flight = arrow::flight;

// What the node said of the failure. One that it did not report itself is the transport's, and retryable.
Error error_of(const arrow::Status& status) {
  const auto detail = flight::FlightStatusDetail::UnwrapStatus(status);
  if (!detail || detail->extra_info().empty()) return {Fault::kRetry, status.message()};
  const Json report = Json::parse(detail->extra_info());
  const std::string kind = report.at("kind");
  const Fault fault = kind == "retry" ? Fault::kRetry : kind == "internal" ? Fault::kInternal : Fault::kInput;
  return {fault, report.at("message").get<std::string>()};
}

toml::table read_config(const std::filesystem::path& path) {
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    fail(Fault::kInput, "can't read {}: {}", path.string(), error.description());
  }
}

}  // namespace

Uploader::Uploader(const std::filesystem::path& config, const std::string& gateway, Duration patience)
    : next_node_(random_id()), patience_(patience) {
  const toml::table table = read_config(config);
  if (const toml::array* nodes = table["nodes"].as_array())
    for (const toml::node& node : *nodes) nodes_.push_back(node.value_or(std::string()));
  if (nodes_.empty()) fail(Fault::kInput, "{} lists no nodes: it should be a client.toml", config.string());
  if (!gateway.empty()) {
    next_node_ = std::ranges::find_if(nodes_,
                                      [&](const std::string& node) {
                                        return node == gateway || node.starts_with(gateway + ':');
                                      }) -
                 nodes_.begin();
    if (next_node_ == nodes_.size()) fail(Fault::kInput, "{} lists no node {}", config.string(), gateway);
  }
  client_options_.tls_root_certs = table["authority"].value_or(std::string());
  // Pings end a call to a node that has stopped without closing its connections.
  client_options_.generic_options = {{"grpc.keepalive_time_ms", 2000},
                                     {"grpc.keepalive_timeout_ms", 15'000},
                                     {"grpc.http2.ping_timeout_ms", 15'000},
                                     {"grpc.http2.max_pings_without_data", 0},
                                     {"grpc.enable_http_proxy", 0}};
  call_options_.headers = {{"authorization", "Bearer " + table["token"].value_or(std::string())}};
}

void Uploader::upload(const Json& request, const std::function<Batches()>& batches) {
  std::optional<Clock::time_point> deadline;
  for (Duration pause = 20ms;; pause = std::min<Duration>(2 * pause, 2s)) {
    const std::string& node = nodes_[next_node_++ % nodes_.size()];
    const arrow::Status status = try_node(node, request, batches());
    if (status.ok()) return;
    const Error error = error_of(status);
    if (!deadline) deadline = Clock::now() + patience_;
    if (error.fault() != Fault::kRetry || Clock::now() > *deadline)
      fail(error.fault(), "{}: {}", node, error.what());
    spdlog::warn("{}: {}; trying the next node", node, error.what());
    std::this_thread::sleep_for(pause);
  }
}

arrow::Status Uploader::try_node(const std::string& node, const Json& request, Batches batches) const {
  const auto client = require(
      flight::FlightClient::Connect(require(flight::Location::Parse("grpc+tls://" + node)), client_options_));
  auto batch = batches.begin();
  ARROW_ASSIGN_OR_RAISE(
      const auto put,
      client->DoPut(call_options_, flight::FlightDescriptor::Command(request.dump()), (*batch)->schema()));
  arrow::Status sent;
  for (; sent.ok() && batch != batches.end(); ++batch) sent = put.writer->WriteRecordBatch(**batch);
  if (sent.ok()) sent = put.writer->WriteMetadata(arrow::Buffer::FromString(R"({"end": true})"));
  if (sent.ok()) sent = put.writer->DoneWriting();
  std::shared_ptr<arrow::Buffer> answer;
  if (sent.ok()) sent = put.reader->ReadMetadata(&answer);
  // Closing gives the node's own account of a failure, so it goes first.
  ARROW_RETURN_NOT_OK(put.writer->Close());
  ARROW_RETURN_NOT_OK(sent);
  return answer ? arrow::Status::OK() : arrow::Status::IOError("the upload ended without an answer");
}

}  // namespace corrow::sim
