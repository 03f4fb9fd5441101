#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <asio/read.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <random>

#include "base/no_room.h"
#include "base/plain.h"
#include "base/release.h"
#include "base/threads.h"
#include "net/call_service.h"
#include "net/connection.h"
#include "net/tls_transport.h"
#include "support/eventually.h"
#include "support/loopback.h"

namespace {

std::atomic<bool> next_lookup_is_slow = false;

}  // namespace

// With its first name server dead, the C library answers after 5 s.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** found) {
  if (next_lookup_is_slow.exchange(false)) sleep(5);
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                   found);
}

namespace corrow {
namespace {

using testing::HasSubstr;

// Node 0 calls the node that the parameter names: itself, or node 1.
class TlsTransport : public testing::TestWithParam<NodeId> {
 protected:
  TlsTransport() {
    for (NodeId node : {0, 1})
      directory.add({.id = node, .host = "127.0.0.1", .peer_port = loopback.claim_port()});
    for (NodeId node : {0, 1}) start(node);
  }

  void start(NodeId node, size_t bytes_for_method = SIZE_MAX) {
    nodes[node] = make_tls_transport(node, "127.0.0.1", directory, Credentials(loopback.tls), 2,
                                     bytes_for_method, [this](const X509&) { return revoked.load(); });
    nodes[node]->serve("echo", [](Bytes request, const std::stop_token&) { return request; });
    nodes[node]->serve("hang", [this](const Bytes&, const std::stop_token& abandoned) {
      ++hanging;
      sleep_for(1h, abandoned);
      --hanging;
      return Bytes();
    });
  }
  std::future<Reply> ask(std::string_view method, Bytes request = {}, Duration timeout = 60s) {
    return nodes[0]->start_call(GetParam(), method, std::move(request), timeout);
  }
  std::future<Reply> ask(std::string_view method, Bytes request, const std::stop_source& cancel) {
    std::promise<Reply> promise;
    auto future = promise.get_future();
    nodes[0]->call(
        GetParam(), method, std::move(request), 60s, cancel.get_token(),
        [promise = std::move(promise)](Reply reply) mutable { promise.set_value(std::move(reply)); });
    return future;
  }

  Loopback loopback;
  Directory directory;
  std::atomic<int> hanging = 0;
  std::atomic<bool> revoked = false;
  std::array<std::unique_ptr<Transport>, 2> nodes;
};

Bytes patterned(size_t size) {
  Bytes bytes(size, 0);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>((i + size) % 251);
  return bytes;
}

TEST_P(TlsTransport, MessagesOfAnySizeArriveWholeWhileOthersAreCancelled) {
  std::vector<std::pair<size_t, std::future<Reply>>> replies;
  std::vector<std::future<Reply>> cancelled;
  for (size_t size : {0, 1, 16 << 10, (128 << 10) - 56, 128 << 10, 3 << 20, 9 << 20, 5, 1 << 20}) {
    std::stop_source cancel;
    cancelled.push_back(ask("echo", patterned(8 << 20), cancel));
    replies.emplace_back(size, ask("echo", patterned(size)));
    replies.back().second.wait_for(size % 7 * 2ms);
    cancel.request_stop();
  }
  for (auto& [size, reply] : replies) EXPECT_TRUE(reply.get() == patterned(size)) << size;
  for (auto& future : cancelled) {
    const Reply reply = future.get();
    EXPECT_TRUE(reply ? reply == patterned(8 << 20) : reply.error().fault() == Fault::kRetry);
  }
}

TEST_P(TlsTransport, CallsThatShareTheirStartArriveWhole) {
  for (const size_t shared : {0, 1, (128 << 10) - 56, 1 << 20}) {
    const auto start = std::make_shared<const Bytes>(patterned(shared));
    for (const size_t own : {0, 7, 300 << 10}) {
      std::promise<Reply> reply;
      auto future = reply.get_future();
      nodes[0]->call_after(
          start, GetParam(), "echo", patterned(own), 60s, {},
          [reply = std::move(reply)](Reply got) mutable { reply.set_value(std::move(got)); });
      EXPECT_TRUE(future.get() == *start + patterned(own)) << shared << " and " << own;
    }
  }
}

TEST_P(TlsTransport, ARevokedCallerLosesItsConnection) {
  ASSERT_TRUE(ask("echo").get());
  revoked = true;
  const bool calls_itself = GetParam() == 0;
  EXPECT_EQ(ask("echo").get().has_value(), calls_itself);
  revoked = false;
  EXPECT_TRUE(eventually([&] { return ask("echo").get().has_value(); }));
}

// As when many nodes write to one slow disk, give up, and write again.
TEST_P(TlsTransport, TheRequestsOfAllCallersTogetherTakeBoundedMemory) {
  constexpr size_t kRequest = 1 << 20;
  constexpr size_t kRoom = 4 * kRequest;
  const NodeId slow = GetParam();
  std::atomic<size_t> held = 0;
  std::promise<void> disk;
  nodes[slow].reset();
  start(slow, kRoom);
  nodes[slow]->serve("put",
                     [&, done = disk.get_future().share()](const Bytes& request, const std::stop_token&) {
                       held += request.size();
                       done.wait();
                       return Bytes();
                     });
  std::vector<std::unique_ptr<Transport>> writers;
  for (NodeId node = 2; node < 14; ++node) {
    directory.add({.id = node, .host = "127.0.0.1", .peer_port = loopback.claim_port()});
    writers.push_back(make_tls_transport(node, "127.0.0.1", directory, Credentials(loopback.tls), 1, kRoom));
  }
  std::stop_source cancel;
  for (size_t bytes = 0; bytes < kRoom; bytes += kRequest) ask("put", patterned(kRequest), cancel);
  EXPECT_TRUE(eventually([&] { return held == kRoom; }));
  cancel.request_stop();

  std::vector<std::future<Reply>> replies;
  for (int round = 0; round < 3; ++round) {
    replies.push_back(ask("put", patterned(kRequest), 10s));
    for (const auto& writer : writers)
      replies.push_back(writer->start_call(slow, "put", patterned(kRequest), 10s));
  }
  for (auto& future : replies) {
    const Reply reply = future.get();
    EXPECT_TRUE(!reply && is_no_room(reply.error()));
  }
  EXPECT_EQ(held, kRoom);
  // Another method has its own room, and a lone request may exceed it.
  EXPECT_TRUE(writers[0]->start_call(slow, "echo", patterned(2 * kRoom), 60s).get() == patterned(2 * kRoom));

  disk.set_value();
  const auto has_all_room = [&] { return ask("put", patterned(kRoom)).get().has_value(); };
  EXPECT_TRUE(eventually(has_all_room));
  // A request that is cut short gives its room back too.
  for (const auto& writer : writers) {
    writer->start_call(slow, "put", patterned(16 * kRequest), 60s).wait_for(2ms);
    writer->close();
  }
  EXPECT_TRUE(eventually(has_all_room));
  nodes[slow]->close();
}

TEST_P(TlsTransport, AHandlersErrorReachesTheCaller) {
  nodes[GetParam()]->serve(
      "refuse", [](const Bytes&, const std::stop_token&) -> Bytes { fail(Fault::kMissing, "not here"); });
  const Error error = ask("refuse").get().error();
  EXPECT_EQ(error.fault(), Fault::kMissing);
  EXPECT_STREQ(error.what(), "not here");
  EXPECT_EQ(ask("unknown").get().error().fault(), Fault::kRetry);
}

TEST(CallService, OnlyThisReleaseAndItsNeighboursAreHeard) {
  asio::io_context loop;
  CallService service(0, 1 << 20);
  for (const std::string_view method : {std::string_view("echo"), kReleaseMethod})
    service.serve(std::string(method), [](const Bytes&, const std::stop_token&) { return Bytes(); });
  const auto from = [&](int level, std::string_view method) {
    Message message{{.level = static_cast<Level>(level)}};
    method.copy(message.head.method.data(), method.size());
    service.session(loop.get_executor(), [&](Message reply) { message = std::move(reply); })
        .on_message(message);
    loop.restart();
    loop.run();
    return message.head.kind == Message::Kind::kReply;
  };
  const Release& own = this_release();
  for (const int level : {int{own.oldest}, own.level + 1}) EXPECT_TRUE(from(level, "echo"));
  for (const int level : {own.oldest - 1, own.level + 2}) {
    EXPECT_FALSE(from(level, "echo"));
    EXPECT_TRUE(from(level, kReleaseMethod));
  }
}

TEST_P(TlsTransport, ATimeoutACancellationAndACloseEachAbandonTheHandler) {
  EXPECT_THAT(ask("hang", {}, 50ms).get().error().what(), HasSubstr("time ran out"));
  std::stop_source cancel;
  for (const auto& end :
       std::vector<std::function<void()>>{[&] { cancel.request_stop(); }, [&] { nodes[0]->close(); }}) {
    ASSERT_TRUE(ask("echo").get());
    ASSERT_TRUE(eventually([&] { return hanging == 0; }));
    cancel = {};
    auto reply = ask("hang", {}, cancel);
    ASSERT_TRUE(eventually([&] { return hanging == 1; }));
    end();
    EXPECT_EQ(reply.get().error().fault(), Fault::kRetry);
    EXPECT_TRUE(eventually([&] { return hanging == 0; }));
  }
  EXPECT_EQ(ask("echo").get().error().fault(), Fault::kRetry);
}

TEST_P(TlsTransport, EveryCallEndsOnceWhileANodeCloses) {
  constexpr int kThreads = 4;
  constexpr int kCalls = 60;
  for (int round = 0; round < 10; ++round) {
    std::atomic<int> ended = 0;
    const auto make_calls = [&](int thread) {
      std::mt19937 random(round * kThreads + thread);
      for (int i = 0; i < kCalls; ++i) {
        std::stop_source cancel;
        const bool echoes = random() % 6 > 0;
        const size_t size = echoes ? random() % (2 << random() % 20) : 0;
        nodes[thread % 2]->call(
            random() % 2, echoes ? "echo" : "hang", patterned(size), random() % 2 ? 60s : random() % 20 * 1ms,
            cancel.get_token(), [&ended, size](const Reply& reply) {
              EXPECT_TRUE(reply ? reply == patterned(size) : reply.error().fault() == Fault::kRetry);
              ++ended;
            });
        if (random() % 3 == 0) std::this_thread::sleep_for(random() % 2000 * 1us);
        if (random() % 3 == 0) cancel.request_stop();
      }
    };
    std::vector<std::jthread> threads;
    for (int thread = 0; thread < kThreads; ++thread) threads.emplace_back(make_calls, thread);
    std::this_thread::sleep_for(round * 3ms);
    nodes[GetParam()]->close();
    threads.clear();
    nodes = {};
    ASSERT_EQ(ended, kThreads * kCalls);
    ASSERT_EQ(hanging, 0);
    for (NodeId node : {0, 1}) start(node);
  }
}

INSTANTIATE_TEST_SUITE_P(To, TlsTransport, testing::Values(0, 1));

class TlsTransportToAnother : public TlsTransport {
 protected:
  asio::ssl::context as_a_node() const {
    asio::ssl::context tls(asio::ssl::context::tlsv13);
    tls.use_certificate_chain_file(loopback.tls.certificate);
    tls.use_private_key_file(loopback.tls.key, asio::ssl::context::pem);
    return tls;
  }
};

TEST_P(TlsTransportToAnother, CallsFailWhileTheNodeIsDownAndSucceedOnceItIsBack) {
  auto under_way = ask("hang");
  ASSERT_TRUE(eventually([&] { return hanging == 1; }));
  nodes[1].reset();
  EXPECT_EQ(under_way.get().error().fault(), Fault::kRetry);
  EXPECT_EQ(ask("echo").get().error().fault(), Fault::kRetry);
  start(1);
  EXPECT_EQ(ask("echo", "again").get(), "again");
}

TEST_P(TlsTransportToAnother, ASmallCallOvertakesALargeOne) {
  auto large = ask("echo", Bytes(200 << 20, 'x'));
  EXPECT_EQ(ask("echo", "small").get(), "small");
  EXPECT_EQ(large.wait_for(0s), std::future_status::timeout);
}

TEST_P(TlsTransportToAnother, ACallReachesOnlyTheNodeAndHostThatItNames) {
  NodeAddress other = *directory.find(1);
  other.id = 2;
  directory.add(other);
  EXPECT_THAT(nodes[0]->start_call(2, "echo", {}, 60s).get().error().what(), HasSubstr("not ready"));
  other.id = 1;
  other.host = "localhost";
  directory.add(other);
  EXPECT_THAT(ask("echo").get().error().what(), HasSubstr("certificate verify failed"));
}

TEST_P(TlsTransportToAnother, ASlowNameIsReachedInTheEndAndHoldsUpNoOther) {
  NodeAddress other = *directory.find(1);
  other.id = 3;  // Its calls share a thread with those to node 1.
  directory.add(other);
  next_lookup_is_slow = true;
  auto slow = ask("echo", "late");
  ASSERT_TRUE(eventually([] { return !next_lookup_is_slow; }));
  EXPECT_THAT(nodes[0]->start_call(3, "echo", {}, 60s).get().error().what(), HasSubstr("not ready"));
  EXPECT_EQ(slow.wait_for(0s), std::future_status::timeout);
  EXPECT_EQ(slow.get(), "late");
}

TEST_P(TlsTransportToAnother, BothEndsChangeTheirKeyAsBytesGoBy) {
  asio::io_context context;
  asio::ssl::context tls = as_a_node();
  std::array<int, 2> updates{};  // Received, and sent.
  SSL_CTX_set_msg_callback_arg(tls.native_handle(), &updates);
  SSL_CTX_set_msg_callback(
      tls.native_handle(), [](int sent, int, int type, const void* bytes, size_t, SSL*, void* counts) {
        if (type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(bytes) == SSL3_MT_KEY_UPDATE)
          ++static_cast<std::array<int, 2>*>(counts)->at(sent);
      });
  const Bytes request = patterned(20 << 20);
  int echoed = 0;
  const auto connection =
      std::make_shared<Connection>(asio::ip::tcp::socket(context), tls, std::stop_token());
  const auto on_message = [&](const Message& reply) {
    EXPECT_TRUE(reply.body == request);
    if (++echoed == 7) asio::post(context, [&] { connection->close("done"); });
  };
  connection->dial("127.0.0.1", directory.find(1)->peer_port, {on_message, [](const std::string&) {}});
  for (uint64_t call = 0; call < 7; ++call)
    connection->send({{.call = call, .to = 1, .level = this_release().level, .method = {"echo"}}, request});
  context.run();
  EXPECT_EQ(echoed, 7);
  EXPECT_THAT(updates, testing::ElementsAre(1, 1));
}

TEST_P(TlsTransportToAnother, MalformedFramesEndOnlyTheirOwnConnection) {
  struct Frame {
    Message::Head head;
    uint32_t total, offset, length, version;
  };
  const Message::Head head{.call = 1, .to = 1, .level = this_release().level, .method = {"echo"}};
  const std::array<Frame, 3> frames = {{{head, 8, 0, 0, 1}, {head, 8, 0, 4, 1}, {head, 8, 4, 4, 1}}};
  asio::io_context context;
  asio::ssl::context tls = as_a_node();
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    Bytes bytes;
    for (const Frame& frame : frames) (bytes += bytes_of(std::span(&frame, 1))).append(frame.length, 'x');
    for (int hits = trial == 0 ? 0 : 2; hits > 0; --hits)
      bytes[random() % bytes.size()] = static_cast<char>(random());
    asio::ssl::stream<asio::ip::tcp::socket> stream(context, tls);
    stream.next_layer().connect({asio::ip::address_v4::loopback(), directory.find(1)->peer_port});
    stream.handshake(asio::ssl::stream_base::client);
    asio::write(stream, asio::buffer(bytes));
    if (trial > 0) stream.next_layer().shutdown(asio::socket_base::shutdown_send);
    std::error_code ended;
    Bytes reply(sizeof(Frame) + 8, 0);
    asio::read(stream, asio::buffer(reply), ended);
    ASSERT_TRUE(trial > 0 || reply.ends_with("xxxxxxxx"));
    ASSERT_EQ(ask("echo", "still").get(), "still");
  }
}

INSTANTIATE_TEST_SUITE_P(To, TlsTransportToAnother, testing::Values(1));

}  // namespace
}  // namespace corrow
