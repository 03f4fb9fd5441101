#pragma once

#include <regex>

#include "membership/upgrade.h"
#include "recovery/reinstatement.h"
#include "snapshots/records.h"
#include "snapshots/snapshot_id.h"
#include "store/fragment_store.h"
#include "volumes/volume.h"
#include "writer.h"

// What the tests of restores share.
namespace corrow::dataset {

inline void set_level(Site& site, Level level) {
  site[0].catalog.transact([&](Transaction& transaction) {
    const std::string key(Kv::kLevelKey);
    cluster::Levels levels = *transaction.get<cluster::Levels>(key);
    levels.set_in_force(level);
    transaction.put(key, std::move(levels));
  });
  for (size_t node = 0; node < site.disks.size(); ++node) site[node].catalog.sync();
}

// The lines of the review once it has some, or none once the recovery has ended.
inline std::vector<std::string> review_of(Site& site) {
  Json recovery;
  const bool is_there = eventually([&] {
    site[0].catalog.sync();
    recovery = site[0].review.status({0})["recovery"];
    return recovery.is_null() || !recovery["doubts"].empty();
  });
  EXPECT_TRUE(is_there);
  for (size_t node = 0; node < site.disks.size(); ++node) site[node].catalog.sync();
  return recovery.is_null() ? std::vector<std::string>() : recovery["doubts"].get<std::vector<std::string>>();
}

// By dataset.
inline std::map<std::string, std::string> snapshots_in(const std::vector<std::string>& review) {
  static const std::regex kLine("^dataset '(.*)' is as of snapshot ([0-9a-f-]+):");
  std::map<std::string, std::string> named;
  for (const std::string& line : review) {
    if (std::smatch match; std::regex_search(line, match, kLine)) named[match[1]] = match[2];
  }
  return named;
}

inline bool is_doubt(const std::string& line) {
  return snapshots_in({line}).empty() && !line.ends_with("' does not exist") &&
         !line.starts_with("users, drains");
}

inline void send_agreement(Site& site, const std::vector<std::string>& lines) {
  site[0].act("agree_to_restore", {{"id", site[0].review.status({0})["id"]}, {"doubts", lines}});
}

// The recovery's new doubts once it has some. Otherwise it agrees to the review, and expects just its
// snapshots.
inline std::vector<std::string> outcome(Site& site) {
  std::map<std::string, std::string> named;
  for (auto review = review_of(site); !review.empty(); review = review_of(site)) {
    const auto lineage = last_restore(site[0].catalog.view());
    std::vector<std::string> doubts = review;
    std::erase_if(doubts, [&](const std::string& line) {
      return !is_doubt(line) || std::ranges::contains(lineage->restore().doubts_agreed(), line);
    });
    if (!doubts.empty()) return doubts;
    named = snapshots_in(review);
    send_agreement(site, review);
  }
  const CatalogView view = site[0].catalog.view();
  for (const auto& [dataset, id] : named)
    EXPECT_EQ(current_snapshot(view, *RunTables().latest(view, dataset)).text(), id);
  return {};
}

inline std::vector<std::string> agree(Site& site, const std::vector<std::string>& doubts) {
  send_agreement(site, doubts);
  return outcome(site);
}

inline void recover(Site& site, const Kv::Listing& backup) {
  site.restore(backup);
  site.start();
  EXPECT_THAT(outcome(site), testing::IsEmpty());
}

// All that users can see of some snapshots.
struct Answers {
  Answers(Site& site, const std::vector<std::string>& snapshots) : tags(site[1].act("tags")) {
    for (const std::string& snapshot : snapshots) {
      events.push_back(site[1].read(snapshot));
      runs.push_back(
          {site[1].act("snapshot", {{"snapshot", snapshot}}), site[1].act("runs", {{"snapshot", snapshot}})});
    }
  }
  void expect_in(Site& site, const std::vector<std::string>& snapshots) const {
    const Answers now(site, snapshots);
    EXPECT_EQ(now.tags, tags);
    EXPECT_EQ(now.runs, runs);
    EXPECT_EQ(now.events, events);
  }

  Json tags;
  std::vector<Events> events;
  std::vector<Json> runs;
};

inline void expect_whole(Site& site) {
  EXPECT_TRUE(eventually([&] { return site[0].redundancy()["degraded_volumes"] == 0; }))
      << site[0].redundancy();
}

// What is offered or listed, once the disks that have turned up are read.
inline std::vector<std::string> late_doubts(Site& site) {
  Json status;
  EXPECT_TRUE(eventually([&] {
    site[0].catalog.sync();
    status = site[0].review.status({0});
    return status["progress"].is_null();
  }));
  for (size_t node = 0; node < site.disks.size(); ++node) site[node].catalog.sync();
  return status["doubts"].is_null() ? std::vector<std::string>()
                                    : status["doubts"].get<std::vector<std::string>>();
}

// Once the disks that have turned up are read.
inline void agree_to_delete(Site& site) {
  const std::vector nodes(std::from_range,
                          std::views::iota(NodeId{0}, static_cast<NodeId>(site.disks.size())));
  const Json request = {{"id", site[0].review.status({0})["id"]}, {"nodes", nodes}};
  until_answered([&] { return site[0].act("agree_to_restore", request); });
}

inline std::vector<ObjectId> index_of(Site& site) {
  const auto timeline = site[0].timeline();
  return {std::from_range, timeline->segments | std::views::transform([](const Timeline::Segment& segment) {
                             return object_of(segment.stored);
                           })};
}

inline void write_off(Site& site, const std::vector<ObjectId>& objects) {
  site[0].catalog.transact([&](Transaction& transaction) {
    transaction.put("write_off/last", cluster::Mark());
    for (const ObjectId& object : objects) {
      cluster::edit_volume(transaction, object.volume, [&](cluster::Volume& volume) {
        *volume.mutable_written_off() = volume.written_off() | cluster::set_of({object.number});
        return true;
      });
    }
  });
}

// Stops the nodes, and deletes the fragments from their disks.
inline void lose_if(Site& site, const std::function<bool(FragmentId)>& is_lost, size_t first_node = 0) {
  site.stop();
  const auto clear = [&](size_t node, MemoryFileSystem& disk) {
    FragmentStore store(disk, "objects/objects", std::format("cluster-test-node-{}", node),
                        [](uint64_t, int64_t) {});
    for (const uint64_t volume : store.volumes()) {
      std::vector<FragmentStore::Entry> entries = store.list(volume);
      std::erase_if(entries, [&](const FragmentStore::Entry& entry) { return !is_lost(entry.id); });
      if (!entries.empty()) store.remove(entries);
    }
    store.save_summary();
  };
  for (size_t node = first_node; node < site.disks.size(); ++node) {
    clear(node, site.disks[node]);
    for (const auto& disk : site.further[node]) clear(node, *disk);
  }
}

inline void lose(Site& site, const std::vector<ObjectId>& objects) {
  lose_if(site,
          [&](FragmentId id) { return std::ranges::contains(objects, ObjectId{id.volume, id.object}); });
}

// Stops the nodes, and deletes the notes and segments that others have replaced, as the sweepers would.
inline void sweep(Site& site) {
  site[0].catalog.sync();
  const cluster::Findings findings = site[0].salvage().survey([](size_t) {});
  std::vector replaced(std::from_range, findings.labels | std::views::keys);
  std::erase_if(replaced, [&](ObjectId object) { return !is_released(site[0].catalog.view(), object); });
  lose(site, replaced);
}

// Stops the nodes, and deletes all that the catalog has no use for, as the sweepers would after an agreement.
inline void delete_unknown(Site& site) {
  site.stop();
  const Catalog catalog(site.kv);
  lose_if(site, [&](FragmentId id) {
    return !std::ranges::contains(live_objects_in(catalog.view(), id.volume), ObjectId{id.volume, id.object});
  });
}

// Leaves the catalog and the disks with versions that don't say whose records they have.
inline void note_as_before_0_6_1(Site& site) {
  ASSERT_TRUE(site.settle());
  const std::vector notes(std::from_range, notes_in(site[0].catalog.view()));
  site[0].catalog.transact([&](Transaction& transaction) {
    transaction.unguarded().scan<pb::Version>("version/", [&](const std::string& key, const auto& saved) {
      pb::Version version = *saved;
      version.clear_inherits_from();
      transaction.put(key, std::move(version));
    });
    transaction.erase(key::noted("main"));
  });
  const Timeline::Run run = site[0].timeline()->runs[0];
  site[0].act("revert", {{"run", run.number}, {"version", run.version}});  // It only writes the notes.
  lose(site, notes);
}

// All of one length have the same checksum.
inline Events with_own_checksum(std::string record) {
  const uint32_t sum = checksum(record);
  return {{25, 1, 1, 1, record.append(reinterpret_cast<const char*>(&sum), sizeof(sum))}};
}

inline Address last_record(Site& site) {
  const Timeline::Segment last = site[0].timeline()->segments.back();
  return read_rows(site[0].reader(), last.stored, last.rows - 1, 1).find("address")->values<Address>()[0];
}

}  // namespace corrow::dataset
