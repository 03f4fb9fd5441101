// The faults of etcd 3.4 that its supervisors keep it from.
#include <gmock/gmock.h>

#include <fstream>

#include "base/read_file.h"
#include "etcd/client.h"
#include "support/errors.h"
#include "test_members.h"

namespace corrow::etcd {
namespace {

namespace fs = std::filesystem;

class Upkeep : public testing::Test {
 protected:
  void found(NodeId founders, EtcdOptions options) {
    members.emplace(founders, founders, std::move(options));
    client.emplace(members->options, members->directory);
    ASSERT_TRUE(eventually([&] { return (*members)[0].status()["following"].size() == founders; }));
  }
  Kv& kv() { return (*members)[0].kv(); }
  fs::path database_of(NodeId node) { return members->folder_of(node) / "data/member/snap/db"; }

  bool has_lost(Kv::Revision revision) { return members->has_lost(revision); }
  // 0 if it does not answer.
  uint64_t member_on(NodeId node) {
    api::StatusResponse status;
    Context context(1s);
    std::ignore = client->link(node).maintenance.Status(&context, {}, &status);
    return status.header().member_id();
  }
  void put(const std::vector<Kv::Change>& changes) {
    persist([&] { kv().commit({}, changes); });
  }
  // The values are all alive at once, or a compaction meanwhile would let them share pages.
  void bloat() {
    std::vector<Kv::Change> shrinking;
    for (int i = 0; i < 24; ++i) {
      const std::string key = std::format("big{}", i);
      put({{key, Bytes(3 << 20, 'x')}});
      shrinking.push_back({key, "small"});
    }
    put(shrinking);
  }
  // etcd frees pages only as it goes on writing.
  bool while_writing(const std::function<bool()>& holds) {
    return eventually([&] {
      fault_of([&] { kv().commit({}, {{"small", "1"}}); });
      return holds();
    });
  }

  std::optional<TestMembers> members;
  std::optional<Client> client;
};

TEST_F(Upkeep, TheLatestRevisionIsNeverCompacted) {
  found(1, {.history = 100ms});
  kv().commit({}, {{"a", "1"}});
  kv().commit({}, {{"a", "2"}});
  // Once compacted, an erasure leaves no trace of its revision among the keys.
  const Kv::Revision last = kv().commit({}, {{"a", std::nullopt}}).value();
  ASSERT_TRUE(eventually([&] { return has_lost(last - 2); }));
  std::this_thread::sleep_for(1s);
  EXPECT_FALSE(has_lost(last - 1));
}

TEST_F(Upkeep, RotIsFoundInAnIdleCatalog) {
  found(3, {.history = 100ms, .comparison_period = 100ms});
  kv().commit({}, {{"a", "1"}});
  kv().commit({}, {{"a", "2"}});
  const Kv::Revision last = kv().commit({}, {{"key", "spelt-right"}}).value();
  ASSERT_TRUE(eventually([&] { return has_lost(last - 2); }));

  const NodeId node = (*members)[0].status()["leader"] == 1 ? 2 : 1;
  const uint64_t rotten = member_on(node);
  ASSERT_NE(rotten, 0);
  // The member may move the page meanwhile.
  EXPECT_TRUE(eventually([&] {
    if (const uint64_t now = member_on(node); now != rotten) return now != 0;
    std::fstream file(database_of(node), std::ios::in | std::ios::out | std::ios::binary);
    const Bytes content(std::istreambuf_iterator<char>(file), {});
    for (size_t at = 0; (at = content.find("-right", at)) != Bytes::npos; ++at) file.seekp(at) << "-wrong";
    return false;
  }));
  EXPECT_EQ(kv().revision(), last);
}

// The others have compacted the revision at which it stays, so it can't be hashed beside them.
TEST_F(Upkeep, AMemberThatFallsBehindByFailingGuardsIsReplaced) {
  found(3, {.history = 100ms});
  const NodeId node = (*members)[0].status()["leader"] == 1 ? 2 : 1;
  const uint64_t rotten = member_on(node);
  ASSERT_NE(rotten, 0);
  const Kv::Revision changed = kv().commit({}, {{"guarded", "1"}}).value();
  ASSERT_LT(changed, 128);
  const auto record = [&](Kv::Revision revision) {
    return std::format("guarded\x10{:c}\x18{:c}", changed, revision);
  };
  // The member may move the page meanwhile.
  ASSERT_TRUE(eventually([&] {
    std::fstream file(database_of(node), std::ios::in | std::ios::out | std::ios::binary);
    const Bytes content(std::istreambuf_iterator<char>(file), {});
    for (size_t at = 0; (at = content.find(record(changed), at)) != Bytes::npos; ++at)
      file.seekp(at) << record(changed ^ 1);
    return content.contains(record(changed));
  }));
  for (int i = 0; i < 20; ++i) kv().commit({{"guarded", changed}}, {{"other", "1"}});

  EXPECT_TRUE(eventually([&] { return !std::set<uint64_t>{0, rotten}.contains(member_on(node)); }));
  const Kv::Listing listing = (*members)[node].kv().list();
  EXPECT_GE(listing.revision, changed + 20);
  EXPECT_EQ(listing.entries.at(0).changed, changed);
}

TEST_F(Upkeep, AWatchThatCatchesUpAcrossACompactionLosesNoErasure) {
  constexpr Kv::Revision kSecondBatch = 1002;  // etcd sends a thousand revisions at a time, from revision 2.
  found(1, {});
  while (kv().commit({}, {{"a", "1"}}) < kSecondBatch - 1) continue;
  kv().commit({}, {{"a", std::nullopt}, {"b", "1"}});
  kv().commit({}, {{"b", "2"}});
  const auto apply = [&](Kv::Revision revision, const std::vector<Kv::Change>&) {
    if (revision == 2) members->etcdctl({"compact", "--physical", std::to_string(kSecondBatch)});
    if (revision == kSecondBatch) fail(Fault::kInput, "this may be just a part of the revision");
  };
  EXPECT_EQ(fault_of([&] { kv().watch(1, {}, apply); }), Fault::kMissing);
}

TEST_F(Upkeep, EveryMemberIsDefragmentedInItsSeat) {
  found(3, {.history = 100ms});
  const std::vector before = {member_on(0), member_on(1), member_on(2)};
  bloat();
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_TRUE(while_writing([&] { return fs::file_size(database_of(node)) < 40 << 20; }));
    EXPECT_TRUE(eventually([&] { return member_on(node) == before[node]; }));
  }
}

TEST_F(Upkeep, ADefragmentingThatFailsCostsNothing) {
  const Loopback scripts;
  const fs::path program = scripts.folder / "etcd";
  const fs::path tries = scripts.folder / "tries";
  std::ofstream(program) << std::format("#!/bin/sh\nPATH='{}'\nexec etcd \"$@\"\n", getenv("PATH"));
  // What a full disk leaves.
  std::ofstream(scripts.folder / "etcdctl") << std::format(
      "#!/bin/sh\necho half > \"${{2#*=}}/member/snap/db.tmp.1\"\necho tried >> '{}'\nexit 1\n",
      tries.string());
  for (const char* name : {"etcd", "etcdctl"}) fs::permissions(scripts.folder / name, fs::perms::owner_all);

  found(1, {.program = program, .history = 100ms});
  bloat();
  ASSERT_TRUE(while_writing([&] { return fs::exists(tries); }));
  ASSERT_TRUE(eventually([&] { return !fault_of([&] { kv().revision(); }); }));
  EXPECT_EQ(kv().list().entries.front().value, "small");
  EXPECT_FALSE(fs::exists(database_of(0) += ".tmp.1"));
  std::this_thread::sleep_for(6s);  // Longer than the pause after a success.
  EXPECT_EQ(read_file(tries, Fault::kMissing), "tried\n");
}

}  // namespace
}  // namespace corrow::etcd
