#include <latch>

#include "test_cluster.h"
#include "volumes/holder.h"

namespace corrow::cluster {
namespace {

// Copies of records on many holders, whose answers all reach node 0 through one link.
class Flood : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 24;

  static StorageOptions with_copies() {
    StorageOptions options = TestCluster::quiet();
    options.raw_data_fragments = 1;
    options.down_after = 1h;
    return options;
  }

  Flood() {
    for (NodeId via = 1; via < kNodes; ++via) {
      const Saved record = cluster_.write_pack(via, 1, 60'000).front();
      cluster_.commit(record.object());
      if (!std::ranges::contains(cluster_.nodes_of(record.address.volume), 0U)) records_.push_back(record);
    }
    cluster_.sync();
  }

  // `carry` is told how many records an answer has, and returns once it has crossed the link.
  void serve_through(const std::function<void(size_t)>& carry) {
    for (NodeId node = 1; node < kNodes; ++node) {
      cluster_[node].peers.serve(
          std::string(kBulkReadMethod), [=, this](const Bytes& request, const std::stop_token&) {
            std::vector<Range> ranges(request.size() / sizeof(Range));
            request.copy(room_in(std::span(ranges)).data(), request.size());
            Bytes reply;
            std::vector<Outcome> outcomes;
            for (const Range& range : ranges) {
              reply += std::ranges::find(records_, range.id.volume, [](const Saved& record) {
                         return record.address.volume;
                       })->bytes;
              outcomes.push_back(range.length);
            }
            asked_ += ranges.size();
            carry(ranges.size());
            return reply.append(bytes_of(std::span(outcomes)));
          });
    }
  }

  void fetch(const ReadManner& manner) {
    std::vector<Address> addresses;
    std::vector<Bytes> got;
    for (const Saved& record : records_) {
      addresses.push_back(record.address);
      got.emplace_back(record.bytes.size(), '?');
    }
    cluster_[0].storage.reader().read_many(addresses, std::vector<std::span<char>>(std::from_range, got),
                                           manner);
    EXPECT_TRUE(std::ranges::equal(got, records_, {}, {}, &Saved::bytes));
  }

  size_t copies_on_fullest(size_t holders) {
    std::array<size_t, kNodes> copies{};
    for (const Saved& record : records_) {
      for (const NodeId node : cluster_.nodes_of(record.address.volume)) ++copies[node];
    }
    std::ranges::sort(copies, std::greater());
    return std::ranges::fold_left(copies | std::views::take(holders), size_t{0}, std::plus());
  }

  std::vector<Saved> records_;
  std::atomic<size_t> asked_ = 0;
  TestCluster cluster_{kNodes, with_copies()};
};

TEST_F(Flood, ALargeFetchThatFindsAllHoldersLateGoesRoundOnlyAFew) {
  const auto link = std::make_shared<std::latch>(1);
  serve_through([link](size_t) { link->wait(); });
  std::jthread reader([this] { fetch({.bulk = true}); });
  EXPECT_TRUE(eventually([&] { return asked_ > records_.size(); }));
  std::this_thread::sleep_for(1s);  // By now every call is so late that no budget holds it back.
  EXPECT_LE(asked_, records_.size() + copies_on_fullest(3));
  link->count_down();
}

}  // namespace
}  // namespace corrow::cluster
