// Writes into a running cluster's catalog the records that years of live runs would leave, for
// `./dev bench catalog`. The nodes that they name do not exist, and so neither do the segments.
#include <CLI/CLI.hpp>
#include <random>

#include "base/exit.h"
#include "corrowd/config.h"
#include "etcd/etcd_kv.h"
#include "snapshots/run_table.h"
#include "volumes/objects.h"
#include "volumes/roster.h"

namespace corrow::dataset {
namespace {

constexpr Nanos kRunLength = 8h / 1ns;
constexpr uint64_t kRowsInRun = 8h / 1ms;
constexpr uint32_t kRowsInSegment = 1 << 22;
constexpr uint64_t kIndexBytesInRow = 27;
// A run's 1.8 TB fill 6.6 volumes of the largest size. A young cluster makes smaller ones.
constexpr int kRawVolumesInRun = 8;
constexpr uint64_t kRawSlotBytes = kRowsInRun * 63'000 / kRawVolumesInRun / 7;
constexpr uint32_t kRunsInCommit = 100;
constexpr NodeId kFirstHolder = 10'000;
const std::string kDataset = "main";

struct Options {
  std::string config;
  uint32_t runs = 0;
  uint32_t reprocessed = 0;
  uint32_t holders = 0;
  uint16_t port = 0;
};

// Makes runs 1 to `runs`, which end hours before the dataset's only run, and have its columns.
class Filler {
 public:
  Filler(const Options& options, Catalog& catalog) : options_(options), catalog_(catalog) {
    const CatalogView view = catalog.view();
    const RunTable::Entry real = RunTables().latest(view, kDataset)->closed.front();
    model_ = *version_of(view, real.id);
    start_ = real.span.start - (options.runs + 1) * kRunLength;
  }

  void fill() {
    catalog_.transact(std::bind_front(&Filler::put_holders, this));
    put_runs(options_.runs, 1);
    put_runs(options_.reprocessed, 2);
  }

 private:
  // They count as up for ever. They are full, so that nothing is written to them.
  void put_holders(Transaction& transaction) const {
    for (NodeId node = kFirstHolder; node < kFirstHolder + options_.holders; ++node) {
      cluster::Member member;
      member.set_host("127.0.0.1");
      member.set_rack(std::format("rack-{}", node % 20));
      member.set_client_port(options_.port);
      member.set_peer_port(options_.port);
      member.set_etcd_client_port(options_.port);
      member.set_etcd_peer_port(options_.port);
      member.set_incarnation(random_id());
      member.set_unwritable(true);
      cluster::Heartbeat heartbeat;
      heartbeat.set_incarnation(member.incarnation());
      transaction.put(cluster::member_key(node), std::move(member));
      transaction.put(cluster::alive_key(node), std::move(heartbeat));
    }
  }

  void put_runs(uint32_t count, uint32_t version) {
    const auto all = std::views::iota(1U, count + 1);
    for (const auto runs : all | std::views::chunk(kRunsInCommit)) {
      catalog_.transact([&](Transaction& transaction) {
        for (const uint32_t run : runs) put_run(transaction, run, version);
      });
    }
  }

  // Version 1 was once live, and has the raw records.
  void put_run(Transaction& transaction, uint32_t run, uint32_t number) {
    const VersionId id{random_id(), run};
    const Interval span{start_ + (run - 1) * kRunLength, start_ + run * kRunLength};
    pb::Version version = model_;
    version.set_rows(kRowsInRun);
    version.clear_recorded();
    *version.add_recorded() = to_record(span);
    if (number == 1) {
      pb::Version::Live& live = *version.mutable_live();
      live.set_writer(random_id());
      *live.mutable_span() = to_record(span);
      live.add_appenders()->set_process(random_id());
      live.mutable_appenders(0)->set_first_until(span.start + 1);
      change(transaction, run_change(id, number, std::nullopt));
      for (int volume = 0; volume < kRawVolumesInRun; ++volume)
        put_volume(transaction, cluster::kRaw, 7, 10, kRawSlotBytes, {0, 5000, 5001, 11'000}, {});
    }
    transaction.put(key::version(id), std::move(version));
    for (uint64_t row = 0; row < kRowsInRun; row += kRowsInSegment) {
      const auto rows = static_cast<uint32_t>(std::min<uint64_t>(kRowsInSegment, kRowsInRun - row));
      const auto time = [&](uint64_t of) { return span.start + static_cast<Nanos>(of) * (1ms / 1ns); };
      // Compaction has released the small segments that came before it in its volume.
      const Address footer{.volume = put_volume(transaction, cluster::kIndex, 1, 3, rows * kIndexBytesInRow,
                                                {0, 600}, {0, 599}),
                           .object = 599};
      const SegmentInfo segment{rows, time(row), time(row + rows - 1), row, row + rows - 1, footer};
      transaction.put(key::segment(id, row), to_record(segment, row));
    }
    change(transaction, run_change(id, number, span));
    put_receipt(transaction, key::receipt(kDataset, random_id()), id.write);
  }

  static void change(Transaction& transaction, const pb::Change::Run& run) {
    const RunTable table{.revision = transaction.get<pb::Head>(key::head(kDataset))->revision()};
    put_change(transaction, kDataset, table, AgreedTime(DatasetOptions()), {&run, 1});
  }

  uint64_t put_volume(Transaction& transaction, cluster::Tier tier, uint32_t data, size_t width,
                      uint64_t slot_bytes, std::initializer_list<uint32_t> committed,
                      std::initializer_list<uint32_t> released) {
    std::set<NodeId> nodes;
    while (nodes.size() < width) nodes.insert(kFirstHolder + random_() % options_.holders);
    cluster::Volume volume;
    volume.set_data_fragments(data);
    for (const NodeId node : nodes) volume.add_slots()->set_node(node);
    volume.set_sealed(true);
    volume.set_slot_bytes(slot_bytes);
    volume.mutable_committed()->mutable_bounds()->Add(committed.begin(), committed.end());
    if (released.size() > 0)
      volume.mutable_released()->mutable_bounds()->Add(released.begin(), released.end());
    const uint64_t id = random_id() << 1 | tier;
    transaction.put(cluster::volume_key(id), std::move(volume));
    return id;
  }

  const Options& options_;
  Catalog& catalog_;
  pb::Version model_;
  Nanos start_ = 0;
  std::mt19937 random_{std::random_device()()};
};

void run(const Options& options) {
  const Config config = read_config(options.config);
  const Directory directory(config.nodes);
  etcd::Client client(config.etcd, directory);
  etcd::EtcdKv kv(client);
  Catalog catalog(kv);
  Filler(options, catalog).fill();
}

}  // namespace
}  // namespace corrow::dataset

int main(int argc, char** argv) {
  corrow::dataset::Options options;
  CLI::App app("Fills a throwaway cluster's catalog with the records of runs that do not exist.");
  app.add_option("config", options.config, "A node's configuration")->required();
  app.add_option("--runs", options.runs, "Of eight hours each")->required();
  app.add_option("--reprocessed", options.reprocessed, "How many of them get a second version");
  app.add_option("--holders", options.holders, "Nodes to spread the volumes over")
      ->required()
      ->check(CLI::Range(10, 2000));
  app.add_option("--port", options.port, "A local port that refuses connections, for those nodes")
      ->required();
  CLI11_PARSE(app, argc, argv);
  corrow::dataset::run(options);
  corrow::exit_without_teardown(0);
}
