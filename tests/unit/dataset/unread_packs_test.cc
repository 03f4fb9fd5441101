// Restores of runs whose index is lost, and whose raw records are sound.
#include "recovering.h"
#include "repair/salvage.h"
#include "snapshots/losses.h"
#include "snapshots/records.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

const DatasetOptions kOptions{.segment_rows = 50, .sort_rows = 200, .upkeep_period = 5ms};

void restore_without(Site& site, const std::vector<ObjectId>& segments, const Kv::Listing& backup = {}) {
  lose(site, segments);
  recover(site, backup);
  EXPECT_GT(site[0].count_keys("unread/"), 0);
  write_off(site, segments);
}

void expect_inherited(Site& site, const Events& events) {
  site[0].reprocess(events, Json::object(), false);
  EXPECT_EQ(site[0].read(), events);
}

class UnreadPacks : public testing::TestWithParam<NodeId> {
 protected:
  Site site{kOptions, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(CopiedOrCoded, UnreadPacks, testing::Values(3, 12));

TEST_P(UnreadPacks, AreKeptIfAllSegmentsAreLost) {
  const Kv::Listing backup = site.kv.list();
  site[0].load(make_run(1, 130) + make_run(2, 20));
  restore_without(site, index_of(site), backup);
  expect_inherited(site, make_run(1, 130, 7) + make_run(2, 20, 7));
}

TEST_P(UnreadPacks, AreKeptIfSomeSegmentsAreLost) {
  site[0].load(make_run(1, 400) + make_run(2, 10));
  const std::vector<ObjectId> index = index_of(site);
  restore_without(site, {index[1], index[2], index[3], index.back()});
  expect_inherited(site, make_run(1, 400, 7) + make_run(2, 10, 7));
}

TEST_P(UnreadPacks, AreKeptIfAllVersionsThatShareThemAreLost) {
  site[0].load(make_run(1, 130));
  std::vector<ObjectId> index = index_of(site);
  expect_inherited(site, make_run(1, 130, 5));
  index.append_range(index_of(site));
  restore_without(site, index);
  expect_inherited(site, make_run(1, 130, 7));
}

TEST_P(UnreadPacks, ThoseThatWereInheritedBeforeARestoreAreHandedOn) {
  site[0].load(make_run(1, 130));
  expect_inherited(site, make_run(1, 130, 5));
  recover(site, {});
  write_off(site, index_of(site));
  expect_inherited(site, make_run(1, 130, 7));
}

TEST_P(UnreadPacks, ThoseThatAnEarlierReleaseInheritedAreHandedOnIfTheRestoreHasReadTheIndex) {
  site[0].load(make_run(1, 130));
  expect_inherited(site, make_run(1, 130, 5));
  note_as_before_0_6_1(site);
  recover(site, {});
  write_off(site, index_of(site));
  expect_inherited(site, make_run(1, 130, 7));
}

TEST_P(UnreadPacks, ThoseThatAnEarlierReleaseInheritedAreHandedOnIfSomeOfTheIndexIsLeft) {
  site[0].load(make_run(1, 130));
  expect_inherited(site, make_run(1, 130, 5));
  const ObjectId middle = index_of(site)[1];
  note_as_before_0_6_1(site);
  restore_without(site, {middle});
  expect_inherited(site, make_run(1, 130, 7));
}

TEST_P(UnreadPacks, ThoseOfALoadThatFailedAreNotKept) {
  site[0].load(make_run(1, 130));
  const size_t before = site[0].writer.written().size();
  site[0].writer.after_next_pack([] { fail(Fault::kInput, "refused"); });
  EXPECT_THAT([&] { site[0].load(make_run(2, 20)); }, Fails(Fault::kInput, "refused"));
  const std::vector<ObjectId> written = site[0].writer.written();
  ASSERT_GT(written.size(), before);
  restore_without(site, index_of(site));
  for (const ObjectId& object : written | std::views::drop(before))
    EXPECT_THAT(live_objects_in(site[0].catalog.view(), object.volume),
                testing::Not(testing::Contains(object)));
}

TEST(UnreadCodedPacks, AreKeptWithoutTheFragmentThatHasTheirLabel) {
  Site site(kOptions, 12);
  site[0].load(make_run(1, 130));
  const std::vector<ObjectId> index = index_of(site);
  lose_if(site, [](FragmentId id) { return cluster::tier_of(id.volume) == cluster::kRaw && id.index == 0; });
  restore_without(site, index);
  expect_inherited(site, make_run(1, 130, 7));
}

TEST(UnreadCodedPacks, AreKeptIfTheirLabelIsSpreadOverTheFragmentsEvenWithoutOneOfThem) {
  for (const bool lacks_one : {false, true}) {
    Site site({.upkeep_period = 5ms}, 12);
    site[0].send("load", upload_of(make_batches(make_run(1, 5000), 5000)));
    const std::vector<ObjectId> index = index_of(site);
    lose_if(site, [&](FragmentId id) {
      return lacks_one && cluster::tier_of(id.volume) == cluster::kRaw && id.index == 3;
    });
    restore_without(site, index);
    expect_inherited(site, make_run(1, 5000, 7));
  }
}

TEST(UnreadCodedPacks, AreFoundInStripes) {
  Site site(kOptions, 12);
  site.stop();
  site.start({3, 4, 5, 6});  // Too few for a code.
  site[0].load(make_run(1, 131));
  const std::vector<ObjectId> index = index_of(site);
  site.stop();
  site.set_sweep_grace(100ms);
  site.start();
  ASSERT_TRUE(eventually([&] {
    const cluster::Findings findings = site[0].salvage().survey([](size_t) {});
    return std::ranges::none_of(findings.volumes, [](const auto& volume) {
      return cluster::tier_of(volume.first) == cluster::kRaw && volume.second.data_fragments == 1;
    });
  }));
  ASSERT_GT(site[0].count_keys(cluster::kRecodedPrefix), 0);
  site.set_sweep_grace(10min);
  restore_without(site, index);
  expect_inherited(site, make_run(1, 131, 7));
}

TEST(UnreadLatePacks, AreKeptWhenTheirMachineReturns) {
  Site site(kOptions, 4);
  site.stop();
  site.start({3});
  site[0].load(make_run(1, 130));
  const std::vector<ObjectId> index = index_of(site);
  lose(site, index);
  lose_if(site, [](FragmentId id) { return cluster::tier_of(id.volume) == cluster::kRaw; }, 1);
  site.restore({});
  site.start({0});
  for (auto doubts = outcome(site); !doubts.empty();) doubts = agree(site, doubts);
  site.stop();
  site.start();
  agree_to_delete(site);
  write_off(site, index);
  expect_inherited(site, make_run(1, 130, 7));
}

// A run that was reprocessed with other records, of the same lengths and checksums.
class UnreadLostPacks : public testing::Test {
 protected:
  UnreadLostPacks() {
    site[0].load(with_own_checksum("a"));
    site[0].reprocess(with_own_checksum("b"));
    index = index_of(site);
    record = last_record(site);
  }

  void expect_refusal_once_all_is_lost() {
    lose(site, {{record.volume, record.object}});
    restore_without(site, index);
    EXPECT_THAT([&] { site[0].reprocess(with_own_checksum("b"), {}, false); },
                Fails(Fault::kConflict, "include 'raw'"));
  }

  Site site;
  std::vector<ObjectId> index;
  Address record;
};

TEST_F(UnreadLostPacks, AreNotTakenForThoseOfTheVersionBefore) { expect_refusal_once_all_is_lost(); }

TEST_F(UnreadLostPacks, AreNotTakenForThoseOfTheVersionBeforeIfAnEarlierReleaseStoredThem) {
  note_as_before_0_6_1(site);
  expect_refusal_once_all_is_lost();
}

// A live run, with tries that stored their packs and were never committed.
class UnreadLivePacks : public testing::Test {
 protected:
  UnreadLivePacks() {
    writer.open();
    writer.append(first, 20);
  }

  void store_only(const Events& events, Nanos until) {
    site[0].writer.after_next_pack([] { fail(Fault::kRetry, "died"); });
    EXPECT_THAT([&] { writer.append(events, until); }, Fails(Fault::kRetry, "died"));
  }

  void close_and_lose_the_index(std::vector<ObjectId> packs = {}) {
    writer.close();
    ASSERT_TRUE(eventually([&] { return site[0].count_keys("untidy/") == 0; }));
    const cluster::Findings findings = site[0].salvage().survey([](size_t) {});
    for (const auto& [object, label] : findings.labels) {
      if (pb::Note note; note.ParseFromString(label) && note.has_segment()) packs.push_back(object);
    }
    lose(site, packs);
    recover(site, {});
    write_off(site, index_of(site));
  }

  Site site;
  const Writer writer{site, 1};
  const Events first{{10, 1, 0, 1, "a"}};
  const Events second{{22, 1, 1, 1, "b"}, {26, 1, 2, 1, "c"}};
};

TEST_F(UnreadLivePacks, OnlyTheCommittedTriesAreHandedOn) {
  store_only(second, 30);
  store_only({{21, 1, 1, 1, "x"}, {25, 1, 2, 1, "y"}}, 30);
  store_only({{22, 1, 1, 1, "b"}, {27, 1, 2, 1, "z"}}, 30);
  store_only({{20, 1, 1, 1, "w"}}, 30);
  writer.append(second, 30);
  close_and_lose_the_index();
  expect_inherited(site, first + second);
}

TEST_F(UnreadLivePacks, ATryDoesNotStandInForOneThatIsLost) {
  store_only({{22, 1, 1, 1, "x"}, {26, 1, 2, 1, "y"}}, 30);
  writer.append(second, 30);
  const Address record = last_record(site);
  close_and_lose_the_index({{record.volume, record.object}});
  EXPECT_THAT([&] { site[0].reprocess(first + second, {}, false); },
              Fails(Fault::kConflict, "include 'raw'"));
}

TEST_F(UnreadLivePacks, TriesThatOnlyHaveEqualChecksumsAreNotHandedOn) {
  store_only(with_own_checksum("b"), 30);
  writer.append(with_own_checksum("c"), 30);
  close_and_lose_the_index();
  EXPECT_THAT([&] { site[0].reprocess(first + with_own_checksum("c"), {}, false); },
              Fails(Fault::kConflict, "include 'raw'"));
}

}  // namespace
}  // namespace corrow::dataset
