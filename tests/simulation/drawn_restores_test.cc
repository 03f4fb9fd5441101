// Draws writes, failed tries, backups, restores and late disks for a cluster in one process.
// A seed fixes the draws, but not how threads interleave. CORROW_SEEDS=FIRST-LAST chooses other seeds.

#include <spdlog/spdlog.h>

#include <random>

#include "recovery/memo_writer.h"
#include "simulation/seeds.h"
#include "support/errors.h"
#include "unit/dataset/recovering.h"

namespace corrow::dataset {
namespace {

using Image = MemoryFileSystem::Image;

constexpr int kSteps = 70;

class DrawnRestores : public testing::TestWithParam<uint64_t> {
 protected:
  DrawnRestores() {
    spdlog::set_level(spdlog::level::off);
    await_repair();
  }
  ~DrawnRestores() override {
    if (HasFailure()) std::cout << story_;
  }

  void play(const std::function<void()>& restore) {
    const std::pair<int, std::function<void()>> deeds[] = {{3, [&] { load(); }},
                                                           {1, [&] { revert(); }},
                                                           {2, [&] { tag(); }},
                                                           {14, [&] { append(); }},
                                                           {1, [&] { open(); }},
                                                           {2, [&] { close(); }},
                                                           {1, [&] { back_up(); }},
                                                           {3, [&] { copy_disks(); }},
                                                           {3, restore},
                                                           {3, [&] { put_back(draw(nodes_)); }},
                                                           {1, [&] { delete_files(); }},
                                                           {removes_ ? 6 : 0, [&] { remove(); }}};
    const auto weights = deeds | std::views::keys;
    std::discrete_distribution<size_t> next(weights.begin(), weights.end());
    for (int step = 0; step < kSteps && !HasFailure(); ++step) deeds[next(random_)].second();
    put_all_back();
  }

  void put_all_back() {
    for (NodeId node = 0; node < nodes_ && !HasFailure(); ++node) put_back(node);
  }
  void await_repair() {
    expect_whole(site_);
    EXPECT_TRUE(eventually([&] { return site_[0].salvage().survey([](size_t) {}).lacking().empty(); }));
  }

  // So many machines get an old image or an empty disk. Their own go on the shelf.
  void restore_without(size_t machines) {
    const size_t backup = draw(backups_.size());
    tell("restore from backup {}", backup);
    site_.restore(backups_[backup]);
    std::vector<NodeId> victims;
    std::ranges::sample(std::vector(std::from_range, std::views::iota(NodeId{0}, nodes_)),
                        std::back_inserter(victims), static_cast<int>(machines), random_);
    const size_t age = draw(images_.size() + 1);
    for (const NodeId node : victims) {
      const size_t own_age = draw(3) > 0 ? age : draw(images_.size() + 1);
      tell("  node {} has {}", node, own_age < images_.size() ? std::format("image {}", own_age) : "nothing");
      shelf_[node].append_range(disks_of(node));
      site_.further.erase(node);
      site_.disks[node].wipe();
      if (own_age == images_.size()) continue;
      site_.disks[node].restore(images_[own_age][node].front());
      for (const Image& image : images_[own_age][node] | std::views::drop(1)) site_.add_disk(node, image);
    }
    const size_t doubts_before = doubts_.size();
    recover();
    const bool may_have_forked = backup > 0 && backup < backups_before_restore_;
    backups_before_restore_ = backups_.size();
    for (const std::string& doubt : doubts_ | std::views::drop(doubts_before))
      EXPECT_TRUE(may_have_forked || !clock_runs_ || !doubt.contains("went another way")) << doubt;
  }

  void recover() {
    hours_ += clock_runs_;
    site_.start();
    for (auto doubts = outcome(site_); !doubts.empty(); doubts = agree(site_, doubts)) report(doubts);
    review();
  }

  void expect_all_answers_as_before() {
    for (const auto& [name, events] : answers_) EXPECT_EQ(answer_to(name), events) << name;
  }

  // Writes may be gone only with files whose deletion was agreed, after a doubt that gave some up. If two
  // histories may share an epoch, that doubt is enough.
  void expect_no_write_lost_unseen() {
    if (!clock_runs_) doubts_before_deletion_ = doubts_.size();
    std::set<Event> kept;
    for (const SegmentInfo& segment : all_segments()) {
      try {
        kept.insert_range(site_[0].read(segment));
      } catch (const Error& error) {
        tell("unreadable from time {}: {}", segment.first_time, error.what());
      }
    }
    for (const auto& [events, doubts_before] : acknowledged_) {
      if (removes_ && (events[0].run < 200 || events[0].run % 2 == 1)) continue;
      const auto covers_it = [&](const std::string& doubt) {
        if (doubt.contains("kept apart") || doubt.contains("tag '")) return false;
        return !doubt.contains("writes to runs") || doubt.contains(std::to_string(events[0].run));
      };
      EXPECT_TRUE(std::ranges::includes(kept, events) ||
                  std::ranges::any_of(
                      doubts_ | std::views::take(doubts_before_deletion_) | std::views::drop(doubts_before),
                      covers_it))
          << testing::PrintToString(events);
    }
  }

  void expect_a_restore_with_all_disks_to_change_nothing() {
    std::erase_if(answers_, [&](const auto& answer) { return !answer_to(answer.first); });
    const Json runs = latest_runs();
    if (!runs.empty()) open();  // Or a failed try might come back.
    const auto before = answer_to("latest");
    tell("restore with all disks");
    site_.restore({});
    recover();
    if (before) answers_["latest"] = *before;
    expect_all_answers_as_before();
  }

  size_t draw(size_t below) { return random_() % below; }

  const NodeId nodes_ = 5 + GetParam() % 2;
  bool clock_runs_ = true;
  bool removes_ = false;  // Then only the live runs with even numbers are sure to stay.
  std::vector<std::string> doubts_;

 private:
  template <class... Values>
  void tell(std::format_string<Values...> text, Values&&... values) {
    story_ += std::format(text, std::forward<Values>(values)...) + "\n";
  }
  void report(const std::vector<std::string>& doubts) {
    for (const std::string& doubt : doubts) tell("  doubt: {}", doubts_.emplace_back(doubt));
  }

  std::optional<Events> answer_to(const std::string& name) {
    std::optional<Events> events;
    EXPECT_NE(fault_of([&] { events = site_[1].read(name); }), Fault::kInternal) << name;
    return events;
  }
  void remember(const std::string& name) {
    const auto events = answer_to(name);
    if (!events) return;
    const auto [known, is_new] = answers_.try_emplace(name, *events);
    if (is_new) tell("  {} has {} rows", name, events->size());
    EXPECT_EQ(*events, known->second) << name;
  }
  void review() {
    for (auto doubts = late_doubts(site_); !doubts.empty() && !HasFailure(); doubts = late_doubts(site_)) {
      report(doubts);
      agree(site_, doubts);
    }
    for (const std::string& name : answers_ | std::views::keys) remember(name);
    if (!latest_runs().empty()) remember(site_[0].latest());
    expect_no_dataset_to_have_expired_unseen();
  }
  void expect_no_dataset_to_have_expired_unseen() {
    for (const std::string& dataset : datasets_in(site_[0].catalog.view())) {
      try {
        site_[0].act("snapshot", {{"dataset", dataset}});
      } catch (const Error& error) {
        if (!std::string_view(error.what()).contains("expired")) continue;
        EXPECT_THAT(doubts_, testing::Contains(testing::HasSubstr(dataset + "': another history has freed")));
      }
    }
  }

  Json latest_runs() {
    Json runs = Json::array();
    fault_of([&] { runs = site_[0].act("runs")["runs"]; });
    return runs;
  }
  std::vector<SegmentInfo> all_segments() {
    std::set<VersionId> ids;
    const CatalogView view = site_[0].catalog.view();
    view.scan<pb::Change>("change/", [&](const std::string&, const auto& change) {
      for (const pb::Change::Run& run : change->runs()) ids.insert({run.write(), run.run()});
    });
    std::vector<SegmentInfo> segments;
    for (const VersionId id : ids) segments.append_range(segments_of(view, id));
    return segments;
  }

  // Writes to one place differ only in their values, so that their ids would agree if they could.
  Events events_at(uint32_t run, Nanos time) {
    const auto energy = static_cast<float>(++writes_);
    const auto number = static_cast<uint64_t>(time - start_of(run));
    return {{time, run, number, energy, std::format("record {}", energy)},
            {time + 1, run, number + 1, energy}};
  }
  static Nanos start_of(uint32_t run) { return make_run(run, 1).front().time; }

  // One in five fails once it has stored its first segment or note.
  void write(const std::string& what, const Events& events, const std::function<Json(size_t node)>& call) {
    if (draw(4) == 0) gateway_ = draw(nodes_);
    if (draw(5) == 0 && !events.empty())
      site_[gateway_].writer.after_next_segment([] { fail(Fault::kRetry, "died"); });
    Json answer;
    const auto fault = fault_of([&] { answer = call(gateway_); });
    site_[gateway_].writer.after_next_segment(nullptr);
    tell("{}{}{}", what, events.empty() ? "" : std::format(" with energy {}", writes_),
         fault ? ": failed" : "");
    EXPECT_NE(fault, Fault::kInternal);
    if (!fault && !events.empty()) acknowledged_.emplace_back(events, doubts_.size());
    if (answer.contains("snapshot")) remember(id_of(answer));
  }

  void load() {
    const auto run = static_cast<uint32_t>(101 + draw(3));
    const Events events = events_at(run, start_of(run));
    const bool is_there =
        std::ranges::any_of(latest_runs(), [&](const Json& each) { return each["run"] == run; });
    write(std::format("load {}", run), events,
          [&](size_t node) { return is_there ? site_[node].reprocess(events) : site_[node].load(events); });
  }
  void revert() {
    const Json request = {{"run", 101 + draw(3)}, {"version", 1 + draw(2)}};
    write("revert " + request.dump(), {}, [&](size_t node) { return site_[node].act("revert", request); });
  }
  void tag() {
    const std::string name = std::format("tag {}", ++writes_);
    write(name, {}, [&](size_t node) { return site_[node].act("tag", {{"name", name}}); });
    remember(name);
  }

  void remove() {
    const Json runs = latest_runs();
    if (runs.empty()) return;
    const uint32_t run = runs[draw(runs.size())]["run"];
    const auto act = [&](const char* name, const Json& request) {
      write(name + request.dump(), {}, [&](size_t node) { return site_[node].act(name, request); });
    };
    if (runs.size() > 1 && (run < 200 || run % 2 == 1)) act("delete", {{"runs", {run}}, {"yes", true}});
    const Json tags = site_[0].act("tags")["tags"];
    if (!tags.empty() && draw(2) == 0) act("untag", {{"name", tags.begin().key()}});
    const auto before = answer_to("latest");
    act("expire", {{"older_than", 0}, {"yes", true}});
    std::this_thread::sleep_for(draw(40) * 1ms);
    EXPECT_EQ(answer_to("latest"), before);
  }

  // Or the one that would be opened next.
  Json live_run() {
    uint32_t last = 200;
    for (const Json& run : latest_runs()) {
      if (run["live"]) return run;
      last = std::max<uint32_t>(last, run["run"]);
    }
    return {{"run", last + 1}, {"live", false}};
  }
  Writer writer(size_t node) { return {site_, live_run()["run"], std::to_string(writers_), node}; }
  void open() {
    ++writers_;
    write(std::format("open {}", writer(0).run), {}, [&](size_t node) { return writer(node).open(); });
  }
  void close() {
    write("close", {}, [&](size_t node) { return writer(node).close(); });
  }
  void append() {
    if (!live_run()["live"] || fault_of([&] { writer(0).open(); })) open();
    Json run = live_run();
    const Nanos since = run["end"].is_null() ? start_of(run["run"]) : run["end"].get<Nanos>();
    const Nanos until = since + (draw(4) == 0 ? 20 : 10);
    const Events events = draw(6) == 0 ? Events() : events_at(run["run"], since);
    write(std::format("append until {}", until - start_of(run["run"])), events,
          [&](size_t node) { return writer(node).append(events, until, {{"since", since}}); });
  }

  void back_up() {
    tell("backup {}", backups_.size());
    backups_.push_back(site_.kv.list());
  }
  std::vector<Image> disks_of(NodeId node) {
    std::vector images{site_.disks[node].image()};
    for (const auto& disk : site_.further[node]) images.push_back(disk->image());
    return images;
  }
  void copy_disks() {
    tell("image {}", images_.size());
    images_.emplace_back();
    for (NodeId node = 0; node < nodes_; ++node) images_.back().push_back(disks_of(node));
  }
  // Beside those that stood in.
  void put_back(size_t node) {
    if (!shelf_.contains(node)) return;
    tell("node {} gets its disks back", node);
    site_.stop();
    for (const Image& image : shelf_[node]) site_.add_disk(node, image);
    shelf_.erase(node);
    site_.start();
    review();
  }
  // As the sweepers would, after an agreement.
  void delete_files() {
    if (!last_restore(site_[0].catalog.view())) return;
    tell("delete the files");
    doubts_before_deletion_ = doubts_.size();
    agree_to_delete(site_);
    delete_unknown(site_);
    site_.start();
    review();
  }

  std::mt19937_64 random_{GetParam()};
  std::atomic<int> hours_ = 0;
  Site site_{{.segment_rows = 50,
              .upkeep_period = 5ms,
              .own_clock = [this] { return kEpoch + hours_.load() * 1h / 1ns; }},
             nodes_};
  std::vector<Kv::Listing> backups_{1};
  std::vector<std::vector<std::vector<Image>>> images_;  // By age and node.
  std::map<NodeId, std::vector<Image>> shelf_;
  std::map<std::string, Events> answers_;                // By snapshot id or tag.
  std::vector<std::pair<Events, size_t>> acknowledged_;  // With the number of doubts until then.
  size_t doubts_before_deletion_ = 0;
  size_t backups_before_restore_ = 0;
  size_t gateway_ = 0;
  int writes_ = 0;
  int writers_ = 0;
  std::string story_;
};

TEST_P(DrawnRestores, TwoMachinesCostNoWriteAndNoId) {
  play([&] {
    put_all_back();
    await_repair();
    restore_without(draw(3));
    expect_all_answers_as_before();
  });
  expect_a_restore_with_all_disks_to_change_nothing();
  expect_no_write_lost_unseen();
  // Of rival tries that were given up, one may be offered when its files return.
  bool had_rivals = false;
  for (const std::string& doubt : doubts_) {
    const bool has_rivals = doubt.contains("different batches follow");
    EXPECT_TRUE(has_rivals || (had_rivals && doubt.contains("kept apart"))) << doubt;
    had_rivals |= has_rivals;
  }
}

TEST_P(DrawnRestores, MoreChangeNoAnswerAndLoseNoWriteUnseen) {
  play([&] { restore_without(2 + draw(nodes_ - 1)); });
  expect_no_write_lost_unseen();
  expect_a_restore_with_all_disks_to_change_nothing();
  expect_no_write_lost_unseen();
}

TEST_P(DrawnRestores, NoAnswerChangesThoughTheClockStandsStill) {
  clock_runs_ = false;
  play([&] { restore_without(2 + draw(nodes_ - 1)); });
  expect_no_write_lost_unseen();
}

TEST_P(DrawnRestores, MoreChangeNoAnswerBesideDeletions) {
  removes_ = true;
  play([&] { restore_without(2 + draw(nodes_ - 1)); });
  expect_no_write_lost_unseen();
  expect_a_restore_with_all_disks_to_change_nothing();
  expect_no_write_lost_unseen();
}

INSTANTIATE_TEST_SUITE_P(Seed, DrawnRestores, seeds(3), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(ThatFailed, DrawnRestores, testing::Values(12, 18),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace corrow::dataset
