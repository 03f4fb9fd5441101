#include <gmock/gmock.h>
#include <openssl/crypto.h>

#include <fstream>

#include "base/plain.h"
#include "etcd/etcd_kv.h"
#include "etcd/seal.h"
#include "support/errors.h"
#include "test_members.h"

namespace corrow::etcd {
namespace {

using testing::ElementsAre;

// gRPC's threads outlive main(). OpenSSL's exit handler would free its tables under them, and leak their
// state.
const int kNoExitHandler = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

// Follows a watch in the background.
class Follower {
 public:
  Follower(Kv& kv, Kv::Revision after) : revision_(after) {
    thread_ = std::jthread([this, &kv, after](const std::stop_token& stop) {
      kv.watch(after, stop, [this](Kv::Revision revision, const std::vector<Kv::Change>& changes) {
        std::lock_guard lock(mutex_);
        EXPECT_EQ(revision, std::exchange(revision_, revision) + 1);
        for (const auto& [key, value] : changes) seen_.push_back(key + "=" + value.value_or("(erased)"));
      });
    });
  }
  std::vector<std::string> once_it_has(size_t changes) {
    auto seen = [this] {
      std::lock_guard lock(mutex_);
      return seen_;
    };
    eventually([&] { return seen().size() >= changes; });
    return seen();
  }

 private:
  std::mutex mutex_;
  Kv::Revision revision_;
  std::vector<std::string> seen_;
  std::jthread thread_;
};

class KvTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(members.settles_on(1, {0})); }
  TestMembers members{1, 2};
  Kv& kv = members[1].kv();
};

TEST_F(KvTest, CommitsOnlyWhileItsGuardsHold) {
  Follower follower(kv, kv.revision());
  const auto first = kv.commit({{"a", 0}}, {{"a", "1"}, {"b", ""}});
  ASSERT_TRUE(first);
  EXPECT_EQ(kv.commit({{"a", 0}}, {{"a", "2"}}), std::nullopt);
  EXPECT_EQ(kv.commit({{"a", *first}}, {{"a", std::nullopt}}), *first + 1);
  EXPECT_EQ(members[0].kv().revision(), *first + 1);
  EXPECT_THAT(follower.once_it_has(3), ElementsAre("a=1", "b=", "a=(erased)"));
}

TEST_F(KvTest, CommitsThatGoTogetherShareARevisionAndFailEachByItself) {
  const Kv::Revision before = kv.revision();
  Follower follower(kv, before);
  const std::vector<Kv::Guard> holds{{"g", 0}};
  const std::vector<Kv::Guard> fails{{"g", 0}, {"h", 1}};
  const std::vector<Kv::Change> first{{"y", "1"}, {"z", "2"}};
  const std::vector<Kv::Change> second{{"m", "3"}};
  const std::vector<Kv::Change> third{{"a", "4"}};
  using Commits = std::vector<relay::Store::Commit>;
  EXPECT_THAT(members[1].kv().commit_each(Commits{{fails, first}, {fails, second}}),
              ElementsAre(std::nullopt, std::nullopt));
  EXPECT_THAT(members[1].kv().commit_each(Commits{{holds, first}, {fails, second}, {holds, third}}),
              ElementsAre(before + 1, std::nullopt, before + 1));
  EXPECT_THAT(follower.once_it_has(3), ElementsAre("y=1", "z=2", "a=4"));
}

TEST_F(KvTest, TakesTheLargestCommitsAndListsThemInPages) {
  const Bytes value(Kv::kMaxCommitBytes / Kv::kMaxOperations - 10, 'v');
  for (size_t commit = 0; commit < 3; ++commit) {
    std::vector<Kv::Guard> guards;
    std::vector<Kv::Change> changes;
    for (size_t i = 0; i < Kv::kMaxOperations; ++i) {
      guards.push_back({std::format("{:05}", commit * Kv::kMaxOperations + i), 0});
      changes.push_back({guards.back().key, value});
    }
    kv.commit(guards, changes);
  }
  const Kv::Listing listing = kv.list();
  ASSERT_EQ(listing.entries.size(), 3 * Kv::kMaxOperations);
  for (const auto& [i, entry] : listing.entries | std::views::enumerate) {
    ASSERT_EQ(entry.key, std::format("{:05}", i));
    ASSERT_EQ(entry.value, value);
    ASSERT_EQ(entry.changed, 2 + i / Kv::kMaxOperations);
  }
}

TEST_F(KvTest, WatchOfCompactedHistoryFails) {
  kv.commit({}, {{"a", "1"}});
  kv.commit({}, {{"a", std::nullopt}, {"b", "1"}});
  ASSERT_TRUE(members.etcdctl({"compact", "--physical", "3"}));
  // Revision 3 is still there, but not its erasure.
  EXPECT_THAT([&] { kv.watch(2, {}, [](const auto&...) { FAIL(); }); },
              testing::Throws<Error>(testing::Property(&Error::fault, Fault::kMissing)));
}

TEST_F(KvTest, RefusesADamagedValue) {
  ASSERT_TRUE(members.etcdctl({"put", "key", "without its checksum"}));
  EXPECT_THAT([&] { kv.list(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("damaged")));
}

TEST_F(KvTest, TheLevelIsStoredWithAChecksumThatReleasesWithoutLevelsRefuse) {
  const std::string key(Kv::kLevelKey);
  kv.commit({}, {{key, "4"}});
  EXPECT_EQ(kv.list().entries.at(0).value, "4");
  const uint32_t theirs = checksum("4", checksum(key));
  EXPECT_FALSE(unsealed(key, "4" + Bytes(bytes_of(std::span(&theirs, 1)))));
}

TEST_F(KvTest, SpaceIsGivenBackAfterCompaction) {
  for (int i = 0; i < 24; ++i) persist([&] { kv.commit({}, {{"big", Bytes(3 << 20, 'x')}}); });
  std::optional<Kv::Revision> last;
  persist([&] { last = kv.commit({}, {{"big", "small"}}); });
  EXPECT_TRUE(eventually([&] { return members[1].status()["bytes"] > 64 << 20; }));
  ASSERT_TRUE(members.compact(*last));
  EXPECT_TRUE(eventually([&] {
    persist([&] { kv.commit({}, {{"small", "1"}}); });  // etcd frees pages only as it goes on writing.
    const Json status = members[1].status();
    return status["quorum"] == true && status["bytes"] < 8 << 20;
  }));
}

TEST_F(KvTest, AnotherClustersMemberAndDiskAreRefused) {
  EtcdOptions foreign = members.options;
  foreign.cluster_id = "another";
  foreign.self = 1;
  foreign.directory = members.folder_of(0);
  LossyNetwork network;
  auto transport = network.attach(1);
  EXPECT_THAT([&] { Etcd(foreign, *transport, members.directory); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("belongs to the cluster test")));

  foreign.directory = members.folder / "foreign";
  Etcd stranger(foreign, *transport, members.directory);
  EXPECT_THAT([&] { stranger.kv().commit({}, {{"a", "1"}}); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("not a member of this cluster")));
  transport->close();
  EXPECT_TRUE(kv.list().entries.empty());
}

TEST_F(KvTest, ANodeOfALargeClusterTriesAFailingCatalogOnlyAFewTimes) {
  Directory crowd(members.directory.all());
  for (NodeId node = 2; node < 100; ++node) crowd.add({.id = node});
  int tries = 0;
  const auto failing = [&](Link&, Context&) { fail(Fault::kRetry, "try {}", ++tries); };
  EXPECT_EQ(fault_of([&] { Client(members.options, crowd).call(failing); }), Fault::kRetry);
  EXPECT_LE(tries, 8);
}

TEST(Members, WatchAndCommitsOutliveEveryFounder) {
  TestMembers members(3, 6);
  ASSERT_TRUE(members.settles_on(5, {0, 1, 2}));
  Kv& kv = members[5].kv();
  Follower follower(kv, kv.revision());
  for (NodeId node : {0, 1, 2}) {
    members.stop(node);
    kv.commit({{std::to_string(node), 0}}, {{std::to_string(node), "gone"}});
    ASSERT_TRUE(members.settles_on(5, {node + 1, node + 2, node + 3}));
  }
  EXPECT_THAT(follower.once_it_has(3), ElementsAre("0=gone", "1=gone", "2=gone"));
}

TEST(Members, StayInUseWhileTheDirectoryHasOldAddressesForThem) {
  TestMembers members(3, 3);
  ASSERT_TRUE(members.settles_on(0, {0, 1, 2}));
  Directory stale(members.directory.all());
  Client client(members.options, stale);
  EtcdKv kv(client);
  ASSERT_TRUE(eventually([&] { return !fault_of([&] { kv.revision(); }); }));
  for (const NodeId node : {1, 2}) stale.add({.id = node, .host = "127.0.0.1"});
  ASSERT_TRUE(eventually([&] { return !fault_of([&] { client.read_seats(client.link(0), 1s); }); }));
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { kv.revision(); }); }));
}

TEST(Members, ServeAsWitnessesThoughANodesListLacksThem) {
  TestMembers members(5, 5);
  ASSERT_TRUE(members.settles_on(0, {0, 1, 2, 3, 4}));
  const Directory old_list({*members.directory.find(0)});
  EtcdOptions options = members.options;
  options.founders.assign(5, 0);
  Client client(options, old_list);
  EtcdKv kv(client);
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { kv.list(); }); }));
}

// A full member is defragmented, and meanwhile gives no answer at all.
testing::AssertionResult is_refused_as_full(const std::function<void()>& fill) {
  std::optional<Error> error;
  const auto says = [&](std::string_view text) {
    return error && std::string_view(error->what()).contains(text);
  };
  eventually([&] { return error = error_of(fill), !says("no quorum"); });
  return testing::AssertionResult(says("the catalog is full")) << (error ? error->what() : "all was taken");
}

TEST(Members, AFullCatalogTakesCommitsAgainOnceItHasRoom) {
  TestMembers members(1, 1, {.quota_bytes = 16 << 20});
  ASSERT_TRUE(members.settles_on(0, {0}));
  Kv& kv = members[0].kv();
  EXPECT_TRUE(is_refused_as_full([&] {
    while (true) kv.commit({}, {{"big", Bytes(1 << 20, 'x')}});
  }));
  Kv::Revision last = 0;
  persist([&] { last = kv.revision(); });
  ASSERT_TRUE(members.compact(last));
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { kv.commit({}, {{"big", "small"}}); }); }));
}

TEST(Members, AFullCatalogRefusesCommitsThatComeTogether) {
  TestMembers members(1, 1, {.quota_bytes = 4 << 20});
  ASSERT_TRUE(members.settles_on(0, {0}));
  const std::vector<Kv::Change> first{{"a", Bytes(1 << 18, 'x')}}, second{{"b", Bytes(1 << 18, 'x')}};
  const std::vector<relay::Store::Commit> commits{{{}, first}, {{}, second}};
  EXPECT_TRUE(is_refused_as_full([&] {
    // Just past the quota, defragmenting may still make room.
    while (members[0].status()["bytes"] <= 2 * members.options.quota_bytes)
      members[0].kv().commit_each(commits);
    members[0].kv().commit_each(commits);
  }));
}

TEST(Members, AFullCatalogCanBeReadAfterAPowerCut) {
  TestMembers members(1, 1);
  ASSERT_TRUE(members.settles_on(0, {0}));
  for (const char* key : {"a", "b", "c"}) members[0].kv().commit({}, {{key, Bytes(1 << 20, 'x')}});
  ASSERT_TRUE(eventually([&] { return members[0].status()["bytes"] > 3 << 20; }));
  members.stop(0);
  members.options.quota_bytes = 1 << 20;
  members.start(0);
  EXPECT_TRUE(eventually([&] { return !fault_of([&] { members[0].kv().list(); }); }));
}

TEST(Members, ThatAreSlowToStartStillFoundACatalog) {
  const auto program = std::filesystem::temp_directory_path() / std::format("slow-etcd-{:x}", random_id());
  std::ofstream(program) << std::format("#!/bin/sh\nPATH='{}'\nsleep 4\nexec etcd \"$@\"\n", getenv("PATH"));
  std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  TestMembers members(3, 3, {.program = program});
  EXPECT_TRUE(members.settles_on(0, {0, 1, 2}));
  std::filesystem::remove(program);
}

}  // namespace
}  // namespace corrow::etcd
