#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "live_time/steps.h"
#include "support/memory_segments.h"

namespace corrow {

// How a test drives a search: the gateway is free to choose any of these.
struct Driving {
  size_t page_bytes = 1 << 20;
  bool hurried = false;     // Every page is out of time at once.
  uint64_t slice_rows = 0;  // Splits the slices into parts of this many rows, unless 0.
  std::stop_token abandoned;
  bool narrowed = false;  // Each slice is run with only its own part of the scope and of the tables.
  std::function<void()> give_way;
};

struct Answer {
  Table rows;
  Json report;
};

// A snapshot in memory, with a search driver that follows every cursor.
class TestSnapshot {
 public:
  // Each table is a run. `segment_rows` gives the size of each segment in turn, and `level` its format.
  TestSnapshot(
      const std::vector<Table>& runs, const std::function<size_t()>& segment_rows,
      Nanos watermark = std::numeric_limits<Nanos>::max(), size_t cache_bytes = 256 << 20,
      std::function<Level()> level = [] { return kLevel8; })
      : level_(std::move(level)), cache_(store_, cache_bytes, counters) {
    replace_runs(runs, segment_rows, watermark);
  }

  Answer search(const Json& request, const Driving& driving = {}) {
    const Search search = plan_search(request, timeline_);
    Answer answer{Table::zeros(search.schema())};
    search.check_sample(cache_);
    Tally total;
    for (Slice whole : search.slices()) {
      std::optional<Search> own;
      if (driving.narrowed) own.emplace(plan_search(narrowed(request, search, {&whole, 1}), timeline_));
      const Search& runner = own ? *own : search;
      uint64_t step = driving.slice_rows > 0 ? driving.slice_rows : whole.end;
      for (uint64_t first = whole.from.prompt; first < whole.end; first += step) {
        std::shared_ptr<Bookmark> bookmark;
        for (std::optional<Cursor> from = Cursor{first}; from;) {
          PageLimits limits{driving.page_bytes, driving.hurried ? Clock::now() : Clock::time_point::max(),
                            driving.abandoned, driving.give_way};
          Page page =
              runner.run({*from, std::min(first + step, whole.end)}, limits, cache_, std::move(bookmark));
          bookmark = std::move(page.bookmark);
          check(!page.resume || *page.resume > *from, "a page makes progress");
          answer.rows.append(page.rows);
          add(total, page.tally);
          from = page.resume;
        }
      }
    }
    answer.report = search.report(total);
    return answer;
  }

  // The next snapshot on the same node. Runs that are as they were keep their segments.
  void replace_runs(const std::vector<Table>& runs, const std::function<size_t()>& segment_rows,
                    Nanos watermark = std::numeric_limits<Nanos>::max()) {
    timeline_ = std::make_shared<Timeline>();
    timeline_->watermark = watermark;
    for (const Table& run : runs) add_run(run, segment_rows);
  }

  std::shared_ptr<const Timeline> timeline() const { return timeline_; }
  SegmentCache& cache() { return cache_; }
  MemorySegments& store() { return store_; }

  Counters counters;

 private:
  static Json narrowed(Json request, const Search& search, std::span<const Slice> slices) {
    const Search::PutTables put_tables = search.take_tables(request, 0);
    for (const char* key : {"runs", "times", "events"}) request["search"].erase(key);
    request.update(search.scope_of(slices), /*merge_objects=*/true);
    return put_tables ? Json::parse(put_tables(request.dump(), slices)) : request;
  }

  void add_run(const Table& rows, const std::function<size_t()>& segment_rows) {
    std::span<const Nanos> times = rows.columns[0].values<Nanos>();
    size_t visible = std::ranges::lower_bound(times, timeline_->watermark) - times.begin();
    if (visible == 0) return;
    timeline_->runs.push_back({.number = rows.columns[1].values<uint32_t>()[0],
                               .version = 1,
                               .first_row = timeline_->rows(),
                               .rows = visible,
                               .schema = std::make_shared<Schema>(rows.schema()),
                               .recorded = {{times.front(), times[visible - 1] + 1}},
                               .live = visible < rows.rows});
    for (size_t first = 0; first < visible;) {
      size_t count = std::min(segment_rows(), rows.rows - first);
      timeline_->segments.push_back({.first_row = timeline_->rows(),
                                     .rows = static_cast<uint32_t>(std::min(count, visible - first)),
                                     .run = static_cast<uint32_t>(timeline_->runs.size() - 1),
                                     .stored = segment_of(rows.slice(first, count))});
      first += count;
    }
  }

  SegmentInfo segment_of(const Table& rows) {
    Bytes content;
    for (const Column& column : rows.columns) content += column.data;
    const auto [at, is_new] = stored_.try_emplace(std::move(content));
    return is_new ? at->second = store_.add(rows, level_()) : at->second;
  }

  std::function<Level()> level_;
  MemorySegments store_;
  std::map<Bytes, SegmentInfo> stored_;
  SegmentCache cache_;
  std::shared_ptr<Timeline> timeline_;
};

struct TestEvent {
  Nanos time = 0;
  uint32_t run = 1;
  uint64_t event = 0;
  float energy = 0;
  float x = 0;
  float y = 0;
  float z = 0;
  uint32_t flags = 0;
};

// A table for each run of `events`, which are in event order.
inline std::vector<Table> runs_of(const std::vector<TestEvent>& events) {
  std::vector<Table> runs;
  for (size_t first = 0, end = 0; first < events.size(); first = end) {
    while (end < events.size() && events[end].run == events[first].run) ++end;
    Table& table = runs.emplace_back(end - first);
    auto add = [&]<class T>(const char* name, Type type, T TestEvent::* member) {
      Column& column = table.columns.emplace_back(Field{name, type}, Bytes(table.rows * sizeof(T), '\0'));
      for (size_t row = first; row < end; ++row) column.values<T>()[row - first] = events[row].*member;
    };
    add("time", Type::kInt64, &TestEvent::time);
    add("run", Type::kUInt32, &TestEvent::run);
    add("event", Type::kUInt64, &TestEvent::event);
    add("energy", Type::kFloat32, &TestEvent::energy);
    add("x", Type::kFloat32, &TestEvent::x);
    add("y", Type::kFloat32, &TestEvent::y);
    add("z", Type::kFloat32, &TestEvent::z);
    add("flags", Type::kUInt32, &TestEvent::flags);
    table.columns.push_back({{"address", Type::kAddress}, Bytes(table.rows * sizeof(Address), '\0')});
  }
  return runs;
}

inline void expect_same_rows(const Table& got, const Table& want) {
  ASSERT_EQ(got.schema(), want.schema());
  ASSERT_EQ(got.rows, want.rows);
  for (size_t c = 0; c < want.columns.size(); ++c)
    EXPECT_TRUE(got.columns[c].data == want.columns[c].data && got.columns[c].valid == want.columns[c].valid)
        << want.columns[c].field.name;
}

}  // namespace corrow
