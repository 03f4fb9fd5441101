#pragma once

#include <arrow/api.h>
#include <arrow/flight/api.h>
#include <toml++/toml.h>

#include <chrono>
#include <cstdlib>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

namespace flight = arrow::flight;

// All that a Corrow client needs beyond Arrow Flight: client.toml, and the rule "ask another node".
class Connection {
 public:
  explicit Connection(const std::string& config_path) {
    const toml::table config = toml::parse_file(config_path);
    for (const auto& node : *config["nodes"].as_array()) nodes_.push_back(node.value_or<std::string>(""));
    settings_.tls_root_certs = config["authority"].value_or<std::string>("");
    // Pings end a call to a node that has stopped without closing its connections.
    settings_.generic_options = {{"grpc.keepalive_time_ms", 1000},
                                 {"grpc.http2.ping_timeout_ms", 4000},
                                 {"grpc.http2.max_pings_without_data", 0}};
    options_.headers = {{"authorization", "Bearer " + config["token"].value_or<std::string>("")}};
  }

  // Runs `call(client, options)` on one node after another, until it succeeds or is refused for good.
  template <class Call>
  arrow::Status retrying(Call call) {
    for (int failures = 0;; ++failures) {
      if (!client_) {
        ARROW_ASSIGN_OR_RAISE(auto location, flight::Location::Parse("grpc+tls://" + nodes_[node_]));
        ARROW_ASSIGN_OR_RAISE(client_, flight::FlightClient::Connect(location, settings_));
      }
      arrow::Status status = call(*client_, options_);
      if (status.ok() || is_final(status) || failures == kMostFailures) return status;
      client_.reset();
      node_ = (node_ + 1) % nodes_.size();
      std::this_thread::sleep_for(std::chrono::milliseconds(10 * failures));
    }
  }

  // Each try names the catalog's revision, so that one which arrives late can't undo what came after it.
  arrow::Result<nlohmann::json> write(const std::string& name, nlohmann::json request) {
    nlohmann::json answer;
    ARROW_RETURN_NOT_OK(retrying([&](flight::FlightClient& client, const flight::FlightCallOptions& options) {
      ARROW_ASSIGN_OR_RAISE(auto now, ask(client, options, "revision", nlohmann::json::object()));
      request["revision"] = now["revision"];
      return ask(client, options, name, request).Value(&answer);
    }));
    return answer;
  }

  arrow::Result<nlohmann::json> action(const std::string& name, const nlohmann::json& request) {
    nlohmann::json answer;
    ARROW_RETURN_NOT_OK(retrying([&](flight::FlightClient& client, const flight::FlightCallOptions& options) {
      return ask(client, options, name, request).Value(&answer);
    }));
    return answer;
  }

 private:
  static constexpr int kMostFailures = 100;

  static arrow::Result<nlohmann::json> ask(flight::FlightClient& client,
                                           const flight::FlightCallOptions& options, const std::string& name,
                                           const nlohmann::json& request) {
    ARROW_ASSIGN_OR_RAISE(auto results,
                          client.DoAction(options, {name, arrow::Buffer::FromString(request.dump())}));
    ARROW_ASSIGN_OR_RAISE(auto result, results->Next());
    if (!result) return arrow::Status::IOError("no answer");
    ARROW_RETURN_NOT_OK(results->Drain());
    return nlohmann::json::parse(result->body->ToString());
  }

  static bool is_final(const arrow::Status& status) {
    const auto detail = flight::FlightStatusDetail::UnwrapStatus(status);
    return detail && !detail->extra_info().empty() &&
           nlohmann::json::parse(detail->extra_info())["kind"] != "retry";
  }

  std::vector<std::string> nodes_;
  size_t node_ = 0;
  flight::FlightClientOptions settings_;
  flight::FlightCallOptions options_;
  std::unique_ptr<flight::FlightClient> client_;
};

// Throws unless all that was printed has been written.
inline void flush_output() {
  if (!std::cout.flush()) throw std::runtime_error("can't write the output");
}

// Runs a program's body, and exits. An ordinary exit would tear OpenSSL down under gRPC's threads.
template <class Body>
[[noreturn]] void run_and_exit(Body body) noexcept {
  try {
    const arrow::Status status = body();
    flush_output();
    if (status.ok()) std::quick_exit(EXIT_SUCCESS);
    std::cerr << status.message() << '\n';
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
  }
  std::quick_exit(EXIT_FAILURE);
}
