#include "load/places.h"

#include <future>
#include <latch>

#include "site.h"
#include "support/errors.h"

namespace corrow::dataset {
namespace {

// A load that always wants a place, and gives it up whenever it is asked.
class Greedy {
 public:
  Greedy(Places& places, const std::string& user)
      : caller_{.user = user, .gone = [this] { return has_gone_.load(); }}, place_(places, caller_) {}
  ~Greedy() { has_gone_ = true; }

  std::atomic<int> turns = 1;

 private:
  std::atomic<bool> has_gone_ = false;
  Caller caller_;
  Places::Place place_;
  ThreadPool thread_{1};
  std::shared_ptr<void> asking_ = place_.when_wanted([this] {
    thread_.post([this] {
      place_.give_up();
      turns += fault_of([this] { place_.retake(); }) ? 0 : 1;
    });
  });
};

void enter(std::list<Greedy>& loads, Places& places, const std::string& user) {
  ASSERT_TRUE(eventually([&] { return !fault_of([&] { loads.emplace_back(places, user); }); }));
}

TEST(Places, MoreUsersThanPlacesAllGetTurns) {
  Places places(2, 4ms);
  std::list<Greedy> loads;
  for (const char* user :
       {"ana", "ana", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o"})
    enter(loads, places, user);
  EXPECT_TRUE(
      eventually([&] { return std::ranges::all_of(loads, [](auto& load) { return load.turns > 2; }); }));
}

TEST(Places, AUserHasNoMoreLoadsThanThereArePlaces) {
  Places places(1, 4ms);
  std::list<Greedy> loads;
  enter(loads, places, "ana");
  EXPECT_THAT([&] { loads.emplace_back(places, "ana"); }, Fails(Fault::kRetry, "busy with other loads"));
  EXPECT_EQ(loads.front().turns, 1);
  loads.clear();
  enter(loads, places, "ana");
}

// One upload falls silent with a few rows in its buffer, and the other with so many that it stores them.
TEST(Places, ASilentUploadLetsAnotherUserLoadAndThenGoesOn) {
  for (const size_t rows : {100, 100'000}) {
    DatasetOptions options{.upkeep_period = 5ms};
    options.load_bytes = 768 << 20;
    Site site(options);
    Events slow = make_run(1, rows);
    for (Event& event : slow) event.raw.reset();
    std::vector<Batch> batches = make_batches(slow, rows * 9 / 10, /*with_raw=*/false);
    for (Batch& batch : batches) {
      for (const char* name : {"a", "b", "c", "d"})
        batch.table.columns.push_back({{name, Type::kInt64}, Bytes(batch.table.rows * 8, 0)});
    }
    std::latch is_silent(1), may_go_on(1);
    const Upload upload = [&, rest = upload_of(std::move(batches)), calls = 0]() mutable {
      if (++calls == 2) is_silent.count_down(), may_go_on.wait();
      return rest();
    };
    auto first = std::async(std::launch::async,
                            [&] { site[0].send("load", upload, Json::object(), {.user = "ana"}); });
    is_silent.wait();
    const auto other = [&] {
      site[0].send("load", upload_of(make_batches(make_run(2, 10))), Json::object(), {.user = "bob"});
    };
    EXPECT_TRUE(eventually([&] { return !fault_of(other); }));
    may_go_on.count_down();
    first.get();
    EXPECT_EQ(site[1].read(), slow + make_run(2, 10));
    EXPECT_EQ(site[1].timeline()->segments.size(), rows == 100 ? 2 : 3);
  }
}

}  // namespace
}  // namespace corrow::dataset
