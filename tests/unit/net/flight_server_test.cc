#include "net/flight_server.h"

#include <arrow/flight/client.h>
#include <arrow/record_batch.h>
#include <grpcpp/grpcpp.h>
#include <gtest/gtest.h>

#include <thread>

#include "support/eventually.h"
#include "support/loopback.h"

namespace corrow {
namespace {

namespace flight = arrow::flight;

std::unique_ptr<flight::FlightClient> connect(uint16_t port, const Credentials& credentials) {
  return flight::FlightClient::Connect(*flight::Location::ForGrpcTls("127.0.0.1", port),
                                       {.tls_root_certs = credentials.authority})
      .ValueOrDie();
}

arrow::Status act(flight::FlightClient& client, const std::string& action) {
  flight::FlightCallOptions options;
  options.headers = {{"authorization", "Bearer token"}};
  const auto results = client.DoAction(options, {action, nullptr});
  return results.ok() ? (*results)->Drain() : results.status();
}

// A load's writes each ask on a thread of their own, while its batches go on arriving.
TEST(FlightServer, ManyThreadsMayAskWhetherTheClientHasGone) {
  constexpr int kBatches = 2000;
  Service service{.complete = true};
  service.authenticate = [](std::string_view) { return Caller{"ada", Role::kWrite}; };
  service.api.uploads["count"] = {Role::kWrite, [](const Caller& caller, const Json&, const Upload& next) {
                                    std::array<std::jthread, 32> writes;
                                    for (std::jthread& write : writes) {
                                      write = std::jthread([&](const std::stop_token& stop) {
                                        while (!stop.stop_requested()) EXPECT_FALSE(caller.gone());
                                      });
                                    }
                                    int batches = 0;
                                    while (next()) ++batches;
                                    return Json(batches);
                                  }};
  Loopback loopback;
  const Credentials credentials(loopback.tls);
  const uint16_t port = loopback.claim_port();
  const FlightServer server("127.0.0.1", port, credentials, std::move(service));

  const auto client = flight::FlightClient::Connect(*flight::Location::ForGrpcTls("127.0.0.1", port),
                                                    {.tls_root_certs = credentials.authority})
                          .ValueOrDie();
  flight::FlightCallOptions options;
  options.headers = {{"authorization", "Bearer token"}};
  const auto batch = arrow::RecordBatch::Make(arrow::schema(arrow::FieldVector()), 1, arrow::ArrayVector());
  const auto [writer, reader] =
      client->DoPut(options, flight::FlightDescriptor::Command(R"({"op": "count"})"), batch->schema())
          .ValueOrDie();
  for (int i = 0; i < kBatches; ++i) ASSERT_TRUE(writer->WriteRecordBatch(*batch).ok());
  ASSERT_TRUE(writer->WriteMetadata(arrow::Buffer::FromString(R"({"end": true})")).ok());
  std::shared_ptr<arrow::Buffer> answer;
  ASSERT_TRUE(reader->ReadMetadata(&answer).ok());
  EXPECT_EQ(writer->Close().ToString(), "OK");
  EXPECT_EQ(answer ? answer->ToString() : "", std::to_string(kBatches));
}

TEST(FlightServer, AWriteWhoseUserIsRemovedLearnsOfItAtOnce) {
  std::atomic<bool> removed = false;
  Service service{.complete = true};
  service.authenticate = [&](std::string_view) {
    if (removed) fail(Fault::kDenied, "removed");
    return Caller{"ada", Role::kWrite};
  };
  service.api.actions["trim"] = {Role::kWrite, [&](const Caller& caller, const Json&) {
                                   removed = true;
                                   if (caller.gone()) fail(Fault::kRetry, "cancelled");
                                   return Json::object();
                                 }};
  Loopback loopback;
  const Credentials credentials(loopback.tls);
  const uint16_t port = loopback.claim_port();
  const FlightServer server("127.0.0.1", port, credentials, std::move(service));
  EXPECT_TRUE(act(*connect(port, credentials), "trim").message().contains("removed"));
}

// A connection has one TLS key for as long as it lives.
TEST(FlightServer, AClientMustReconnectNowAndThenButItsCallsGoOn) {
  Service service{.complete = true};
  service.authenticate = [](std::string_view) { return Caller{"ada", Role::kRead}; };
  service.api.actions["wait"] = {Role::kRead, [](const Caller&, const Json&) {
                                   std::this_thread::sleep_for(2s);
                                   return Json(1);
                                 }};
  Loopback loopback;
  const Credentials credentials(loopback.tls);
  const uint16_t port = loopback.claim_port();
  const FlightServer server("127.0.0.1", port, credentials, std::move(service), {.connection_age = 500ms});

  const auto channel = grpc::CreateChannel(std::format("127.0.0.1:{}", port),
                                           grpc::SslCredentials({.pem_root_certs = credentials.authority}));
  ASSERT_TRUE(eventually([&] { return channel->GetState(true) == GRPC_CHANNEL_READY; }));
  EXPECT_TRUE(eventually([&] { return channel->GetState(false) != GRPC_CHANNEL_READY; }));

  const auto client = connect(port, credentials);
  for (int call = 0; call < 2; ++call) EXPECT_EQ(act(*client, "wait").ToString(), "OK");
}

}  // namespace
}  // namespace corrow
