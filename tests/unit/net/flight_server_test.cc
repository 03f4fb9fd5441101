#include "net/flight_server.h"

#include <arrow/array/util.h>
#include <arrow/flight/client.h>
#include <arrow/record_batch.h>
#include <grpcpp/grpcpp.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <csignal>
#include <thread>

#include "support/eventually.h"
#include "support/loopback.h"

namespace corrow {
namespace {

Caller ada(Role role) {
  return {.user = "ada", .role = role, .may_read = [](const std::string&) { return true; }};
}

namespace flight = arrow::flight;
using namespace std::string_view_literals;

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

// Sends the batch that many times to the operation "count", and returns the answer.
std::string count_in_upload(
    flight::FlightClient& client, const arrow::RecordBatch& batch, int times,
    const std::function<void()>& after_each = [] {}) {
  flight::FlightCallOptions options;
  options.headers = {{"authorization", "Bearer token"}};
  const auto [writer, reader] =
      client.DoPut(options, flight::FlightDescriptor::Command(R"({"op": "count"})"), batch.schema())
          .ValueOrDie();
  for (int i = 0; i < times; ++i) {
    EXPECT_TRUE(writer->WriteRecordBatch(batch).ok());
    after_each();
  }
  EXPECT_TRUE(writer->WriteMetadata(arrow::Buffer::FromString(R"({"end": true})")).ok());
  EXPECT_TRUE(writer->DoneWriting().ok());
  std::shared_ptr<arrow::Buffer> answer;
  EXPECT_TRUE(reader->ReadMetadata(&answer).ok());
  EXPECT_EQ(writer->Close().ToString(), "OK");
  return answer ? answer->ToString() : "";
}

std::shared_ptr<arrow::RecordBatch> null_floats(int64_t rows) {
  return arrow::RecordBatch::Make(arrow::schema({arrow::field("x", arrow::float64())}), rows,
                                  {*arrow::MakeArrayOfNull(arrow::float64(), rows)});
}

// A load's writes each ask on a thread of their own, while its batches go on arriving.
TEST(FlightServer, ManyThreadsMayAskWhetherTheClientHasGone) {
  constexpr int kBatches = 2000;
  Service service{.complete = true};
  service.authenticate = [](std::string_view) { return ada(Role::kWrite); };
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

  const auto batch = arrow::RecordBatch::Make(arrow::schema(arrow::FieldVector()), 1, arrow::ArrayVector());
  EXPECT_EQ(count_in_upload(*connect(port, credentials), *batch, kBatches), std::to_string(kBatches));
}

TEST(FlightServer, AWriteWhoseUserIsRemovedLearnsOfItAtOnce) {
  std::atomic<bool> removed = false;
  Service service{.complete = true};
  service.authenticate = [&](std::string_view) {
    if (removed) fail(Fault::kDenied, "removed");
    return ada(Role::kWrite);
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

TEST(FlightServer, AClientMustReconnectNowAndThenButItsCallsGoOn) {
  Service service{.complete = true};
  service.authenticate = [](std::string_view) { return ada(Role::kRead); };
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

// Pings the server over bare TLS and HTTP/2, and counts the changes of key that each side announces.
struct Pinger {
  Pinger(uint16_t port, int version) {
    SSL_CTX_set_max_proto_version(context.get(), version);
    SSL_CTX_set_alpn_protos(context.get(), reinterpret_cast<const unsigned char*>("\2h2"), 3);
    SSL_CTX_set_msg_callback_arg(context.get(), this);
    SSL_CTX_set_msg_callback(
        context.get(), [](int own, int, int type, const void* message, size_t, SSL*, void* self) {
          if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(message) == SSL3_MT_KEY_UPDATE)
            ++static_cast<Pinger*>(self)->changes.at(own);
        });
    link.reset(BIO_new_ssl_connect(context.get()));
    BIO_set_conn_hostname(link.get(), std::format("127.0.0.1:{}", port).c_str());
    EXPECT_TRUE(send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"sv));
  }

  bool send(std::string_view bytes) const {
    return BIO_write(link.get(), bytes.data(), static_cast<int>(bytes.size())) > 0;
  }

  // False if the connection ends first.
  bool ping(int times) const {
    std::array<char, 4096> answer{};
    while (times-- > 0)
      if (!send("\0\0\10\6\0\0\0\0\0whatever"sv) || BIO_read(link.get(), answer.data(), answer.size()) <= 0)
        return false;
    return true;
  }

  std::array<int, 2> changes{};
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::unique_ptr<BIO, decltype(&BIO_free_all)> link{nullptr, BIO_free_all};
};

TEST(FlightServer, AConnectionChangesBothItsKeysOrEnds) {
  std::signal(SIGPIPE, SIG_IGN);
  Loopback loopback;
  const Credentials credentials(loopback.tls);
  const uint16_t port = loopback.claim_port();
  const FlightServer server("127.0.0.1", port, credentials, {}, {.bytes_for_each_key = 1000});
  const Pinger recent(port, TLS1_3_VERSION);
  EXPECT_TRUE(recent.ping(500));
  EXPECT_GE(std::ranges::min(recent.changes), 10);
  EXPECT_FALSE(Pinger(port, TLS1_2_VERSION).ping(500));
}

TEST(FlightServer, AnUploadGoesOnThroughManyChangesOfKey) {
  constexpr int kBatches = 100;
  constexpr int64_t kRows = 20'000;
  Service service{.complete = true};
  service.authenticate = [](std::string_view) { return ada(Role::kWrite); };
  service.api.uploads["count"] = {Role::kWrite, [](const Caller&, const Json&, const Upload& next) {
                                    size_t rows = 0;
                                    while (const auto batch = next()) rows += batch->table.rows;
                                    return Json(rows);
                                  }};
  Loopback loopback;
  const Credentials credentials(loopback.tls);
  const uint16_t port = loopback.claim_port();
  const FlightServer server("127.0.0.1", port, credentials, std::move(service),
                            {.bytes_for_each_key = 50'000});
  EXPECT_EQ(count_in_upload(*connect(port, credentials), *null_floats(kRows), kBatches),
            std::to_string(kBatches * kRows));
}

// No budget counts a message before its call asks for it.
TEST(FlightServer, AClientCannotSendALargeBatchAheadOfItsTurn) {
  constexpr int kBatches = 20;
  constexpr int64_t kRows = 2 << 20;  // 16 MiB. gRPC may grant a window twice.
  std::atomic<int> sent = 0;
  Service service{.complete = true};
  service.authenticate = [](std::string_view) { return ada(Role::kWrite); };
  service.api.uploads["count"] = {Role::kWrite, [&](const Caller&, const Json&, const Upload& next) {
                                    int64_t rows = 0;
                                    while (const auto part = next()) {
                                      rows += static_cast<int64_t>(part->table.rows);
                                      if (rows % (10 * kRows) == 5 * kRows)
                                        std::this_thread::sleep_for(500ms);
                                      EXPECT_LE(sent, (rows + kRows - 1) / kRows);
                                    }
                                    return Json(rows / kRows);
                                  }};
  Loopback loopback;
  const Credentials credentials(loopback.tls);
  const uint16_t port = loopback.claim_port();
  const FlightServer server("127.0.0.1", port, credentials, std::move(service));
  EXPECT_EQ(count_in_upload(*connect(port, credentials), *null_floats(kRows), kBatches, [&] { ++sent; }),
            std::to_string(kBatches));
}

}  // namespace
}  // namespace corrow
