// crowd NODE.toml list|relayed|direct N [SECONDS]: stands in for N nodes, with the key and port of one that
// is stopped. They list the catalog, or commit without a pause. Build it like bench/fill_catalog.cc, and run
// it through relays.py.
#include <print>

#include "base/exit.h"
#include "corrowd/config.h"
#include "etcd/etcd_kv.h"
#include "net/tls_transport.h"
#include "relay/relayed_kv.h"

using namespace corrow;

struct Rotated : relay::Guide {
  Rotated(etcd::Client& client, size_t turn) : client(client), turn(turn) {}
  std::vector<NodeId> relays() override {
    std::vector<NodeId> voters = client.voters();
    std::ranges::rotate(voters, voters.begin() + turn % voters.size());
    return voters;
  }
  void doubt() override {}
  relay::History history() override { return client.history(); }
  void outdate(std::string_view why) override { client.outdate(why); }
  etcd::Client& client;
  size_t turn;
};

int main(int argc, char** argv) {
  const Config config = read_config(argv[1]);
  const std::string mode = argv[2];
  const size_t nodes = std::stoul(argv[3]);
  const Directory directory(config.nodes);
  const auto transport =
      make_tls_transport(config.etcd.self, config.listen, directory, Credentials(config.etcd.tls), 7, 1 << 30);
  etcd::Client client(config.etcd, directory);
  etcd::EtcdKv store(client);
  store.revision();
  const auto start = Clock::now(), end = start + (argc > 4 ? std::stoi(argv[4]) : 0) * 1s;
  std::atomic<size_t> done = 0, failed = 0;

  const auto list = [&](relay::Guide& guide) {
    auto& caller = *new relay::RelayCaller(guide, *transport, 1s);  // It must outlast the transport.
    relay::wire::Request request;
    request.set_kind(relay::wire::Request::LIST);
    for (bool more = true; more;) try {
        const auto page = caller.ask(request);
        if (!request.has_after()) request.set_after(page->revision());
        const size_t key = *page->key_sizes().rbegin(), value = *page->value_sizes().rbegin();
        request.set_first_key(page->entries().substr(page->entries().size() - key - value, key) + '\0');
        more = page->more();
        done += page->ByteSizeLong();
      } catch (const Error&) {
        ++failed;
      }
  };
  const auto commit = [&](Kv& kv, size_t node) {
    while (Clock::now() < end) try {
        kv.commit({}, {{std::format("crowd/{}", node), Bytes(300, 'v')}});
        ++done;
      } catch (const Error&) {
        ++failed;
      }
  };
  std::vector<std::jthread> threads;
  for (size_t node = 0; node < nodes; ++node) {
    threads.emplace_back([&, node] {
      Rotated guide(client, node);
      if (mode == "list") return list(guide);
      if (mode == "direct") return commit(store, node);
      commit(*new relay::RelayedKv(store, guide, *transport, nodes), node);
    });
  }
  threads.clear();
  std::println(R"({{"done": {}, "failed": {}, "took": {}}})", done.load(), failed.load(),
               (Clock::now() - start) / 1.0s);
  std::fflush(stdout);
  exit_without_teardown(0);
}
