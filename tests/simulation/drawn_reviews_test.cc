// Draws writes, removals, a backup, and old and late disks, and compares a restore with a model that knows
// only what was acknowledged. CORROW_SEEDS=FIRST-LAST chooses other seeds.

#include <spdlog/spdlog.h>

#include <random>

#include "simulation/seeds.h"
#include "snapshots/snapshot_id.h"
#include "support/errors.h"
#include "unit/dataset/recovering.h"

namespace corrow::dataset {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

constexpr NodeId kNodes = 5;
constexpr uint32_t kFirstLive = 200;
const std::array<std::string, 2> kDatasets{"main", "other"};

// A dataset after an acknowledged write.
struct State {
  Events events() const { return {std::from_range, runs | std::views::values | std::views::join}; }

  std::map<uint32_t, Events> runs;
  std::optional<uint32_t> live;
  std::string id;
  Events written;                   // By that write.
  std::optional<uint32_t> deleted;  // The same.
};

SnapshotId parsed(const std::string& id) { return SnapshotId::parse(id).value(); }

class DrawnReviews : public testing::TestWithParam<uint64_t> {
 protected:
  using Images = std::vector<MemoryFileSystem::Image>;

  DrawnReviews() {
    spdlog::set_level(spdlog::level::off);
    EXPECT_TRUE(eventually([&] { return site_[0].salvage().survey([](size_t) {}).lacking().empty(); }));
    for (const std::string& dataset : kDatasets) load(dataset, history_[dataset].emplace_back());
  }

  size_t draw(size_t below) { return random_() % below; }
  Images images() { return {std::from_range, site_.disks | std::views::transform(&MemoryFileSystem::image)}; }

  // No two writes have the same values.
  Events events_at(uint32_t run) {
    const auto number = static_cast<uint64_t>(++writes_);
    return {{make_run(run, 1)[0].time + 10 * writes_, run, number, static_cast<float>(writes_),
             std::to_string(number)}};
  }
  void load(const std::string& dataset, State& state) {
    const auto run = static_cast<uint32_t>(writes_ + 1);
    state.written = state.runs[run] = events_at(run);
    state.id = id_of(site_[draw(kNodes)].load(state.written, {{"dataset", dataset}}));
  }
  void write() {
    const std::string& dataset = kDatasets[draw(4) == 0];
    State state{.runs = history_[dataset].back().runs, .live = history_[dataset].back().live};
    const auto [oldest, its_events] = *state.runs.begin();
    const size_t deed = draw(dataset == "main" ? 10 : 4);
    const Writer writer{site_, state.live.value_or(kFirstLive + writes_), "writer", draw(kNodes)};
    if (deed < 2 || (deed < 4 && (oldest >= kFirstLive || state.runs.size() < 3))) {
      load(dataset, state);
    } else if (deed == 2) {
      state.written = its_events;
      state.written[0].energy = static_cast<float>(++writes_);
      state.runs[oldest] = state.written;
      state.id = id_of(site_[draw(kNodes)].reprocess(state.written, {{"dataset", dataset}}));
    } else if (deed == 3) {
      site_[draw(kNodes)].act("delete", {{"dataset", dataset}, {"runs", {oldest}}, {"yes", true}});
      state.runs.erase(*(state.deleted = oldest));
    } else if (!state.live) {
      writer.open();
      state.live = writer.run;
    } else if (deed == 4 && state.runs.contains(writer.run)) {
      writer.close();
      state.live.reset();
    } else {
      state.runs[writer.run].append_range(state.written = events_at(writer.run));
      state.id = id_of(writer.append(state.written, state.written[0].time + 1));
    }
    if (state.id.empty()) state.id = site_[0].act("snapshot", {{"dataset", dataset}})["id"];
    history_[dataset].push_back(std::move(state));
  }

  // While disks are away, what the backup names may be out of reach.
  void expect_the_model(size_t disks_away) {
    for (const auto& [dataset, states] : history_) {
      EXPECT_EQ(site_[1].act("snapshot", {{"dataset", dataset}})["id"], states.back().id) << dataset;
      try {
        EXPECT_EQ(site_[1].read("latest", dataset), states.back().events()) << dataset;
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), HasSubstr("out of reach"));
        EXPECT_GT(disks_away, 2);
        is_unreadable_ = true;
      }
    }
  }
  void expect_writes_to_wait() {
    EXPECT_THAT([&] { site_[draw(kNodes)].load(make_run(199, 1)); }, Fails(Fault::kRetry, "agreed"));
  }

  // Takes the model back to the snapshots that the review names.
  void agree_to_the_review() {
    std::map<std::string, std::string> named;
    for (auto review = review_of(site_); !review.empty(); review = review_of(site_)) {
      expect_writes_to_wait();
      named = snapshots_in(review);
      send_agreement(site_, review);
    }
    for (auto& [dataset, states] : history_) {
      ASSERT_TRUE(named.contains(dataset)) << dataset;
      const SnapshotId id = parsed(named[dataset]);
      const auto kept = std::ranges::find_last(states, id.revision,
                                               [](const State& state) { return parsed(state.id).revision; });
      ASSERT_FALSE(kept.empty()) << named[dataset] << " was never acknowledged";
      State now{.runs = kept.front().runs, .live = kept.front().live, .id = named[dataset]};
      if (now.live) now.runs.erase(*now.live);
      for (const State& state : states) {
        const bool is_of_live_run = !state.written.empty() && state.written[0].run == now.live;
        if (is_of_live_run && state.written[0].time < id.watermark) {
          now.runs[*now.live].append_range(state.written);
        } else if (is_of_live_run || parsed(state.id).revision > id.revision) {
          missing_.emplace_back(dataset, state);
        }
      }
      has_other_id_ |= now.id != states.back().id;
      states = {now};
    }
  }

  // In any version of its runs.
  Events salvage_of(const std::string& dataset) {
    std::vector<SegmentInfo> segments;
    {
      const CatalogView view = site_[0].catalog.view();
      view.scan<pb::Change>("change/" + dataset + ".late-", [&](const std::string&, const auto& change) {
        for (const pb::Change::Run& run : change->runs())
          segments.append_range(segments_of(view, id_of(run)));
      });
    }
    Events events;
    for (const SegmentInfo& segment : segments) events.append_range(site_[0].read(segment));
    return events;
  }

  std::mt19937_64 random_{GetParam()};
  Site site_{{.segment_rows = 50, .upkeep_period = 5ms}, kNodes};
  std::map<std::string, std::vector<State>> history_;
  std::vector<std::pair<std::string, State>> missing_;
  bool has_other_id_ = false;
  bool is_unreadable_ = false;
  int writes_ = 0;
};

TEST_P(DrawnReviews, EachDatasetIsAsNamedAndAllElseIsSalvagedOrListed) {
  std::vector<Images> old{images()};
  Kv::Listing backup;
  for (int step = 0; step < 30; ++step) {
    write();
    if (draw(10) == 0) old.push_back(images());
    if (draw(25) == 0) backup = site_.kv.list();
  }
  site_.restore(backup);
  const Images shelf = images();
  std::vector victims(std::from_range, std::views::iota(NodeId{0}, kNodes));
  std::ranges::shuffle(victims, random_);
  victims.resize(kNodes - draw(2) * draw(kNodes + 1));
  const size_t age = draw(old.size());
  for (const NodeId node : victims)
    site_.disks[node].restore(old[draw(4) == 0 ? draw(old.size()) : age][node]);
  if (!victims.empty() && victims.size() < kNodes && draw(2) == 0) site_.disks[victims.front()].wipe();
  site_.start();
  ASSERT_THAT(review_of(site_), testing::Not(testing::IsEmpty()));
  expect_writes_to_wait();

  site_.stop();
  for (size_t early = draw(2) * draw(victims.size() + 1); early > 0; --early, victims.pop_back())
    site_.disks[victims.back()].restore(shelf[victims.back()]);
  site_.start();
  ASSERT_NO_FATAL_FAILURE(agree_to_the_review());
  expect_the_model(victims.size());
  if (victims.size() <= 2) {
    EXPECT_EQ(missing_.size(), 0);
    EXPECT_FALSE(has_other_id_);
  }

  for (size_t more = draw(2) * draw(8); more > 0 && !is_unreadable_; --more) write();
  std::vector<std::string> listed;
  for (; !victims.empty(); victims.pop_back()) {
    site_.stop();
    site_.add_disk(victims.back(), shelf[victims.back()]);
    site_.start();
    for (auto doubts = late_doubts(site_); !doubts.empty(); doubts = late_doubts(site_)) {
      listed.append_range(doubts);
      send_agreement(site_, doubts);
    }
    expect_the_model(victims.size() - 1);
  }

  agree_to_delete(site_);
  delete_unknown(site_);
  site_.start();
  expect_the_model(0);
  for (const auto& [dataset, state] : missing_) {
    EXPECT_THAT(salvage_of(dataset), testing::IsSupersetOf(state.written));
    if (!state.deleted) continue;
    const std::string run = std::format(R"(they deleted runs \[([0-9]+, )*{}[],])", *state.deleted);
    EXPECT_THAT(listed, Contains(AllOf(HasSubstr("'" + dataset + "'"), testing::ContainsRegex(run))));
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, DrawnReviews, seeds(24), testing::PrintToStringParamName());

}  // namespace
}  // namespace corrow::dataset
