#include "recovering.h"
#include "snapshots/records.h"
#include "volumes/volume.h"

namespace corrow::dataset {
namespace {

// What a version of a run has on the disks.
struct Stored {
  std::vector<ObjectId> index;
  std::vector<ObjectId> packs;
};

Stored stored_by(Gateway& gateway, const Json& answer) {
  Stored stored;
  const auto timeline = gateway.timeline(id_of(answer));
  for (const Timeline::Segment& segment : timeline->segments) {
    stored.index.push_back(object_of(segment.stored));
    const Table rows = read_rows(gateway.reader(), segment.stored, 0, segment.rows);
    for (const Address& address : rows.find("address")->values<Address>()) {
      if (address.volume != 0) stored.packs.push_back({address.volume, address.object});
    }
  }
  return stored;
}

// Each record ends in its own CRC-32, so all editions have the same lengths and checksums.
Events edition(char name, float energy) {
  Events events = make_run(1, 120, energy);
  for (Event& event : events) {
    if (!event.raw) continue;
    const uint32_t crc = checksum(*event.raw += name);
    event.raw->append(reinterpret_cast<const char*>(&crc), sizeof crc);
  }
  return events;
}

TEST(LostIndex, AVersionWithItsOwnPacksHandsOnThoseAndNotAnEarlierVersions) {
  Site site;
  const Stored first = stored_by(site[0], site[0].load(edition('a', 1)));
  const Stored second = stored_by(site[0], site[0].reprocess(edition('b', 20)));
  write_off(site, first.packs);
  write_off(site, second.index);
  site[0].reprocess(edition('b', 20), {{"trust_numbers", false}}, false);
  EXPECT_EQ(site[0].read(), edition('b', 20));
}

TEST(LostIndex, AVersionWithoutPacksHandsOnThoseOfTheOneThatItWasMadeFrom) {
  Site site;
  site[0].load(edition('a', 1));
  site[0].reprocess(edition('b', 20));
  const Stored third = stored_by(site[0], site[0].reprocess(edition('b', 30), {}, false));
  for (const int version : {1, 3}) site[0].act("revert", {{"run", 1}, {"version", version}});
  write_off(site, third.index);
  site[0].reprocess(edition('b', 30), {}, false);
  EXPECT_EQ(site[0].read(), edition('b', 30));
}

TEST(LostIndex, AVersionThatHasDroppedEventsHandsOnTheRecordsOfTheRest) {
  Site site;
  site[0].load(edition('a', 1));
  site[0].reprocess(edition('b', 20));
  const Events kept = part(edition('b', 20), 0, 100);
  const Json trimmed = site[0].act("trim", {{"run", 1}, {"until", edition('b', 20)[100].time}});
  const Stored third = stored_by(site[0], trimmed);
  write_off(site, third.index);
  site[0].reprocess(kept, {}, false);
  EXPECT_EQ(site[0].read(), kept);

  // Now a dropped event's record would be the first version's, and nothing shows which were dropped.
  for (const int version : {1, 3}) site[0].act("revert", {{"run", 1}, {"version", version}});
  EXPECT_THAT([&] { site[0].reprocess(edition('b', 30), {}, false); },
              Fails(Fault::kConflict, "include 'raw'"));
}

TEST(LostIndex, TheTimesOfARunThatLostOneOfItsSegmentsCanBeCorrected) {
  Site site;
  Events events = make_run(1, 120);
  for (Event& event : events) {
    event.time = kEpoch + static_cast<Nanos>(event.event * event.event * 1000);
    event.raw = std::to_string(event.event);
  }
  const Stored stored = stored_by(site[0], site[0].load(events));
  ASSERT_GT(stored.index.size(), 1U);
  write_off(site, {stored.index.front()});
  site[0].reprocess(events, {{"set", {"time = time + 3 ns"}}, {"trust_numbers", false}}, false);
  for (Event& event : events) event.time += 3;
  EXPECT_EQ(site[0].read(), events);
}

TEST(LostIndex, AnEarlierVersionThatIsLostMattersOnlyForEventsThatItMayHaveHad) {
  Site site;
  const Stored first = stored_by(site[0], site[0].load(edition('a', 1)));
  write_off(site, first.index);
  write_off(site, first.packs);
  const auto refused = Fails(Fault::kConflict, "include 'raw'");
  EXPECT_THAT([&] { site[0].reprocess(edition('a', 20), {}, false); }, refused);

  site[0].reprocess(part(edition('a', 1), 0, 110));
  const Events grown = part(edition('a', 20), 0, 110) + Events{{edition('a', 1).back().time, 1, 500}};
  site[0].reprocess(grown, {}, false);
  EXPECT_EQ(site[0].read(), grown);
  EXPECT_THAT([&] { site[0].reprocess(edition('a', 30), {}, false); }, refused);
  EXPECT_EQ(site[0].read(id_of(site[0].act("trim", {{"run", 1}, {"until", grown[100].time}}))),
            part(grown, 0, 100));
}

}  // namespace
}  // namespace corrow::dataset
