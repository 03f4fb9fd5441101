#pragma once

#include "live/compaction.h"
#include "membership/node_state.h"
#include "recovering.h"

namespace corrow::dataset {

// Machines 0 to 2 have all the data. The others join with the restore, and take the later writes.
class TrueDisks : public testing::Test {
 protected:
  using Images = std::vector<MemoryFileSystem::Image>;

  TrueDisks() {
    start_without({3, 4, 5});
    site[0].load(first);
  }

  void start_without(const std::set<NodeId>& nodes) {
    site.stop();
    for (const NodeId node : nodes) site.kv.MemoryKv::commit({}, {{cluster::alive_key(node), std::nullopt}});
    site.start(nodes);
  }
  Images images() {
    return {std::from_range,
            site.disks | std::views::take(3) | std::views::transform(&MemoryFileSystem::image)};
  }
  void mount(const Images& disks) {
    site.stop();
    for (size_t node = 0; node < disks.size(); ++node) site.disks[node].restore(disks[node]);
  }
  void agree_to_all_doubts() {
    for (auto doubts = outcome(site); !doubts.empty();) doubts = agree(site, doubts);
  }
  void restore_on_old_images() {
    site.restore({});
    now += time_to_restore;
    shelf = images();
    mount(old);
    site.start();
    agree_to_all_doubts();
  }
  void restore_and_put_back_before_agreeing() {
    site.restore({});
    now += time_to_restore;
    shelf = images();
    mount(old);
    site.start();
    const auto shown = snapshots_in(review_of(site));
    mount(shelf);
    site.start();
    ASSERT_TRUE(eventually([&] { return snapshots_in(review_of(site)) != shown; }));
    agree_to_all_doubts();
    EXPECT_THAT(late_doubts(site), testing::IsEmpty());
  }
  void restore_again() {
    site.restore({});
    site.start();
    agree_to_all_doubts();
  }
  // With three disks lacking, a last batch gets an appender that the recovery makes up.
  void restore_with_a_stand_in() {
    sweep(site);
    for (const size_t node : {3, 4, 5}) site.disks[node].wipe();
    restore_on_old_images();
  }
  // What is written next outlasts the images.
  void write_elsewhere() { start_without({0, 1, 2}); }
  std::vector<std::string> put_back() {
    mount(shelf);
    site.start();
    return late_doubts(site);
  }
  // Agrees to the doubts, and returns the dataset that the one which offers it names.
  std::string keep_apart(const std::vector<std::string>& doubts) {
    agree(site, doubts);
    EXPECT_THAT(late_doubts(site), testing::IsEmpty());
    return offered_in(doubts);
  }
  static std::string offered_in(const std::vector<std::string>& doubts, const std::string& of = "main") {
    for (const std::string& doubt : doubts) {
      if (const size_t at = doubt.find(of + ".late-"); at != std::string::npos)
        return doubt.substr(at, doubt.size() - at - 1);
    }
    return "none";
  }
  void close_and_merge(const Writer& writer) {
    writer.close();
    ASSERT_TRUE(eventually([&] { return site[0].count_keys("untidy/") == 0; }));
  }
  // The old images have only that try, whose events it returns.
  Events fail_a_try(const Writer& writer) {
    Events other = part(live, 0, 2);
    other[0].energy += 1;
    site[0].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
    EXPECT_THAT([&] { writer.append(other, other[0].time + 1); }, Fails(Fault::kRetry, "died"));
    old = images();
    return other;
  }
  Events record_after_a_failed_try() {
    const Writer writer{site, 5};
    writer.open();
    const Events other = fail_a_try(writer);
    for (size_t batch = 0; batch < 30; ++batch) append(writer, batch);
    close_and_merge(writer);
    return other;
  }
  // With no time `between` them, two restores get the same epoch. The first one's writes are on the shelf.
  // Returns the second one's events.
  Events fork_history(Duration between = 0s) {
    time_to_restore = between / 1ns;
    const Writer writer{site, 5};
    writer.open();
    append(writer, 0);
    old = images();
    site.restore({});
    site.start({3, 4, 5});
    agree_to_all_doubts();
    site[0].load(make_run(3, 20, 2));
    writer.open();
    writer.append(part(make_run(5, 60, 2), 2, 6), live[4].time + 1);
    restore_on_old_images();
    write_elsewhere();
    site[0].load(make_run(3, 20));
    writer.open();
    append(writer, 1);
    return first + make_run(3, 20) + part(live, 0, 4);
  }
  void revert(int version) { site[0].act("revert", {{"run", 1}, {"version", version}}); }
  Json append(const Writer& writer, size_t batch) const {
    return writer.append(part(live, 2 * batch, 2 * batch + 2), live[2 * batch].time + 1);
  }

  std::atomic<Nanos> now = 0;
  Nanos time_to_restore = 1h / 1ns;
  Site site{{.segment_rows = 50,
             .sort_rows = 200,
             .upkeep_period = 5ms,
             .own_clock = [this] { return now.load(); }},
            6};
  const Events first = make_run(1, 20);
  const Events live = make_run(5, 60);
  Images old;
  Images shelf;
};

}  // namespace corrow::dataset
