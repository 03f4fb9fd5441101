// Draws writes, tags, deletions, expiries, failures and restores for a cluster in one process, against a
// model that keeps every snapshot whole. A seed fixes the draws, but not how threads interleave.
// CORROW_SEEDS=FIRST-LAST chooses other seeds.

#include <spdlog/spdlog.h>

#include <random>

#include "simulation/seeds.h"
#include "support/errors.h"
#include "unit/dataset/removing.h"

namespace corrow::dataset {
namespace {

constexpr int kSteps = 120;
constexpr NodeId kNodes = 5;
constexpr uint32_t kLoadedRuns = 5;

// The snapshots of one revision. Appends add to them.
struct Revision {
  std::map<std::string, Events> snapshots;
  std::set<uint64_t> versions;
  bool expired = false;
};

struct Version {
  uint64_t id = 0;
  Events events;
};

struct ModelRun {
  std::vector<Version> versions;  // By number, from 1.
  std::vector<size_t> history;    // Each that was made current, the present one last.
  const Version& current() const { return versions[history.back()]; }
};

class DrawnRemovals : public testing::TestWithParam<uint64_t> {
 protected:
  DrawnRemovals() { spdlog::set_level(spdlog::level::off); }
  ~DrawnRemovals() override {
    if (HasFailure()) std::cout << story_;
  }

  void play() {
    using Self = DrawnRemovals;
    const std::pair<int, void (Self::*)()> deeds[] = {
        {5, &Self::load},   {8, &Self::reprocess}, {2, &Self::revert},      {6, &Self::write_live},
        {2, &Self::tag},    {3, &Self::untag},     {3, &Self::delete_some}, {1, &Self::delete_all},
        {6, &Self::expire}, {2, &Self::back_up},   {2, &Self::restore},     {2, &Self::delete_files},
        {1, &Self::audit}};
    const auto weights = deeds | std::views::keys;
    std::discrete_distribution<size_t> next(weights.begin(), weights.end());
    for (int step = 0; step < kSteps && !HasFailure(); ++step) (this->*deeds[next(random_)].second)();
    delete_files();
    audit();
  }

 private:
  template <class... Values>
  void tell(std::format_string<Values...> text, Values&&... values) {
    story_ += std::format(text, std::forward<Values>(values)...) + "\n";
  }
  size_t draw(size_t below) { return random_() % below; }
  Gateway& any() { return site_[draw(kNodes)]; }

  // Which also has those of the live run.
  Events all_events() const {
    Events events;
    for (const ModelRun& run : runs_ | std::views::values) events.append_range(run.current().events);
    return events;
  }
  void note_snapshot() { revisions_.back().snapshots[any().latest()] = all_events(); }
  void note_change() {
    Revision& revision = revisions_.emplace_back();
    for (const ModelRun& run : runs_ | std::views::values) revision.versions.insert(run.current().id);
    note_snapshot();
  }
  bool is_kept(const Version& version) const {
    return std::ranges::any_of(revisions_, [&](const Revision& each) {
      return !each.expired && each.versions.contains(version.id);
    });
  }
  void add_version(uint32_t number, Events events) {
    ModelRun& run = runs_[number];
    run.history.push_back(run.versions.size());
    run.versions.push_back({++writes_, std::move(events)});
  }

  // A stretch of the run's events, so that a later version may want records of an earlier one than the last.
  Events events_of(uint32_t run) {
    Events events = part(make_run(run, 70, static_cast<float>(++writes_)), draw(3) * 10, 50 + draw(3) * 10);
    for (Event& event : events) event.raw = std::format("record {} of write {}", event.event, writes_);
    return events;
  }
  std::vector<uint32_t> some_runs(bool saved) {
    std::vector<uint32_t> chosen;
    for (uint32_t run = 1; run <= kLoadedRuns; ++run) {
      if (runs_.contains(run) == saved && draw(2) == 0) chosen.push_back(run);
    }
    return chosen;
  }

  // Its runs share packs.
  void load() {
    const std::vector<uint32_t> chosen = some_runs(false);
    if (chosen.empty()) return;
    tell("load {}", chosen);
    Events all;
    for (const uint32_t run : chosen) {
      add_version(run, events_of(run));
      all.append_range(runs_[run].current().events);
    }
    any().load(all);
    note_change();
  }

  std::optional<std::string> inherited(const ModelRun& run, uint64_t number) const {
    for (const size_t index : run.history | std::views::reverse) {
      const Version& version = run.versions[index];
      const auto found = std::ranges::find(version.events, number, &Event::event);
      if (found != version.events.end() && is_kept(version)) return found->raw;
    }
    return std::nullopt;
  }
  void reprocess() {
    const std::vector<uint32_t> chosen = some_runs(true);
    if (chosen.empty()) return;
    const bool with_raw = draw(3) == 0;
    tell("reprocess {} {} raw", chosen, with_raw ? "with" : "without");
    Events all;
    for (const uint32_t run : chosen) {
      Events events = events_of(run);
      for (Event& event : events) event.raw = with_raw ? event.raw : inherited(runs_[run], event.event);
      all.append_range(events);
      add_version(run, std::move(events));
    }
    any().reprocess(all, {{"drop_events", true}}, with_raw);
    note_change();
  }

  void revert() {
    const auto number = static_cast<uint32_t>(1 + draw(kLoadedRuns));
    if (!runs_.contains(number)) return;
    ModelRun& run = runs_[number];
    const size_t index = draw(run.versions.size());
    if (index == run.history.back()) return;
    tell("revert {} to {}", number, index + 1);
    const auto call = [&] { any().act("revert", {{"run", number}, {"version", index + 1}}); };
    if (!is_kept(run.versions[index])) {
      EXPECT_THAT(call, HasExpired());
      return;
    }
    call();
    run.history.push_back(index);
    note_change();
  }

  void write_live() {
    const Writer writer{site_, live_run_, "writer", draw(kNodes)};
    if (!runs_.contains(live_run_)) {
      tell("open {}", live_run_);
      writer.open();
      add_version(live_run_, {});
      return note_change();
    }
    Events& saved = runs_[live_run_].versions[0].events;
    if (!saved.empty() && draw(3) == 0) {
      tell("close {}", live_run_++);
      writer.close();
      return note_change();
    }
    tell("append to {}", live_run_);
    const Events all = make_run(live_run_, saved.size() + 21);
    const Events batch = part(all, saved.size(), saved.size() + 20);
    const std::set<ObjectId> before = packs_of(any());
    writer.append(batch, all.back().time);
    std::ranges::set_difference(packs_of(any()), before,
                                std::back_inserter(appended_[runs_[live_run_].current().id]));
    saved.append_range(batch);
    note_snapshot();
  }

  void tag() {
    if (revisions_.empty()) return;
    const size_t index = revisions_.size() - 1 - draw(std::min<size_t>(revisions_.size(), 4));
    const std::string name = std::format("tag {}", ++writes_);
    const std::string id = revisions_[index].snapshots.begin()->first;
    tell("{} for {}", name, id);
    const auto call = [&] { any().act("tag", {{"name", name}, {"snapshot", id}}); };
    if (revisions_[index].expired) {
      EXPECT_THAT(call, HasExpired());
      return;
    }
    call();
    tags_[name] = index;
  }
  void untag() {
    if (tags_.empty()) return;
    const auto chosen = std::next(tags_.begin(), static_cast<ptrdiff_t>(draw(tags_.size())));
    tell("untag {}", chosen->first);
    any().act("untag", {{"name", chosen->first}});
    tags_.erase(chosen);
  }

  void delete_some() {
    std::vector<uint32_t> chosen;
    for (const uint32_t run : runs_ | std::views::keys) {
      if (run != live_run_ && draw(3) == 0) chosen.push_back(run);
    }
    if (chosen.empty()) return;
    tell("delete {}", chosen);
    delete_runs(any(), chosen);
    for (const uint32_t run : chosen) runs_.erase(run);
    note_change();
  }
  bool exists() const { return !revisions_.empty() && !revisions_.back().expired; }
  void delete_all() {
    if (!exists()) return;
    tell("delete all");
    const auto call = [&] { any().act("delete", {{"all", true}, {"yes", true}}); };
    if (!tags_.empty() || runs_.contains(live_run_)) {
      EXPECT_EQ(fault_of(call), Fault::kConflict);
      return;
    }
    call();
    runs_.clear();
    for (Revision& revision : revisions_) revision.expired = true;
  }

  // The freeing goes on beside the next steps. It may lose its first note, or be cut off after any commit.
  void expire() {
    if (!exists()) return;
    tell("expire");
    Gateway& gateway = site_[1 + draw(kNodes - 1)];
    expire_all(gateway);
    for (size_t index = 0; index + 1 < revisions_.size(); ++index)
      revisions_[index].expired |= !std::ranges::contains(tags_ | std::views::values, index);
    if (draw(3) > 0) return;
    site_.kv.commits_left = static_cast<int64_t>(draw(6));
    tell("  the catalog stops after {} commits", site_.kv.commits_left.load());
    std::this_thread::sleep_for(30ms);
    if (draw(2) == 0) back_up();
    site_.stop();
    site_.kv.commits_left = INT64_MAX;
    site_.start();
    if (draw(2) == 0) delete_files();
    if (draw(2) == 0) restore();
  }

  void back_up() {
    tell("backup {}", backups_.size());
    backups_.push_back(site_.kv.list());
  }
  // Up to two machines come back empty.
  void restore() {
    expect_whole(site_);
    EXPECT_TRUE(eventually([&] { return site_[0].salvage().survey([](size_t) {}).lacking().empty(); }));
    const size_t backup = draw(backups_.size());
    tell("restore from backup {}", backup);
    site_.restore(backups_[backup]);
    for (size_t count = draw(3); count > 0; --count) site_.disks[draw(kNodes)].wipe();
    site_.start();
    EXPECT_THAT(outcome(site_), testing::IsEmpty());
    EXPECT_THAT(late_doubts(site_), testing::IsEmpty());
    audit();
  }
  // As the sweepers would.
  void delete_files() {
    tell("delete the files");
    if (last_restore(site_[0].catalog.view())) agree_to_delete(site_);
    delete_unknown(site_);
    site_.start();
  }

  // What is kept is whole, what has expired says so, and no pack is kept for nothing.
  void audit() {
    tell("audit");
    await_freeing(site_);
    std::set<ObjectId> needed;
    for (const Revision& revision : revisions_) {
      for (const auto& [id, events] : revision.snapshots) {
        if (revision.expired) {
          EXPECT_THAT([&] { any().read(id); }, HasExpired()) << id;
          continue;
        }
        EXPECT_EQ(any().read(id), events) << id;
        needed.merge(packs_of(any(), id));
        // A snapshot keeps all of its live run, also what came later.
        for (const uint64_t version : revision.versions) needed.insert_range(appended_[version]);
      }
    }
    EXPECT_EQ(live_packs(site_[0]), needed);
    EXPECT_EQ(site_[0].count_keys("unread/"), 0);
    expect_whole(site_);
    if (!exists()) return;
    EXPECT_EQ(any().act("tags")["tags"].size(), tags_.size());
    EXPECT_TRUE(revisions_.back().snapshots.contains(any().latest()));
  }

  std::mt19937_64 random_{GetParam()};
  Site site_{{.segment_rows = 50, .upkeep_period = 5ms}, kNodes};
  std::vector<Kv::Listing> backups_{1};
  std::map<uint32_t, ModelRun> runs_;
  std::vector<Revision> revisions_;
  std::map<std::string, size_t> tags_;                  // With their revisions.
  uint32_t live_run_ = kLoadedRuns + 1;                 // Or the next.
  std::map<uint64_t, std::vector<ObjectId>> appended_;  // The packs of each version that was live.
  uint64_t writes_ = 0;
  std::string story_;
};

TEST_P(DrawnRemovals, FreeAllThatHasExpiredAndNothingElse) { play(); }

INSTANTIATE_TEST_SUITE_P(Seed, DrawnRemovals, seeds(2), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(ThatTagALiveRun, DrawnRemovals, testing::Values(8),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace corrow::dataset
