// Times the engine alone on one core, on what dump.py wrote, and checks each count. See README.md.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <print>

#include "index/read_ahead.h"
#include "index/segment_writer.h"
#include "search/pipeline/plan.h"
#include "search/search.h"

using namespace corrow;

// Segments in one file, read through the kernel and checked, as a node does.
struct FileSource : ByteSource {
  int file = memfd_create("segments", 0);
  std::vector<size_t> starts{0};
  size_t bytes = 0;
  void read(const Address& address, std::span<char> out) override { read_together({&address, 1}, out); }
  void read_together(std::span<const Address> ranges, std::span<char> out) override {
    check(pread(file, out.data(), out.size(), starts[ranges[0].object] + ranges[0].offset) >= 0, "read");
    for (const Address& range : ranges)
      check(checksum({&out[range.offset - ranges[0].offset], range.length}) == range.checksum, "checksum");
    bytes += out.size();
  }
};

double cpu_ms() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

Type type_of(const std::string& name) {
  int type = 0;
  while (type_name(Type(type)) != name) ++type;
  return Type(type);
}

double option(const char* name, double otherwise) { return getenv(name) ? atof(getenv(name)) : otherwise; }

void show_skims(const SegmentIndex& index) {
  auto set = [&](RowSet rows) {
    std::string text;
    for (const uint16_t box : rows.without) {
      if (box == RowSet::kNoBox) continue;
      text += "[";
      for (const ValueLimits& l : index.skims.boxes[box])
        text += (l.column == ValueLimits::kRadius ? "r" : index.schema[l.column].name) + (l.ones | l.zeros    ? std::format("&{:x} ", l.ones | l.zeros)
                                               : l.high < INFINITY ? std::format(">{:.3g} ", l.high)
                                                                   : std::format("<{:.3g} ", l.low));
      text += "]";
    }
    return text.empty() ? "all" : text;
  };
  if (const auto [length, box] = index.skims.shadow; length > 0)
    std::println("shadow {} {}", length / 1000, set({{box, RowSet::kNoBox}}));
  for (size_t layer = 1; const SkimRule& r : index.skims.all) {
    std::print("  {:2} {:6.3f}% {} {}", layer, 100. * index.layers[layer].entries / index.rows, "acb"[r.part],
               set(r.rows));
    std::print(" ({} columns)", std::ranges::count_if(index.layers[layer].columns, &PiecePlace::length));
    std::print(" use {}{}", r.use, std::array{"", " unshaded P", " unshaded D"}[r.unshaded]);
    if (r.is_band()) std::print(" band outside {}", set(r.prompts));
    if (r.is_of_pairs())
      std::print(" P {} D {} span {} around {} reach {:.0f}{} key {}", set(r.prompts), set(r.delayed),
                 r.span / 1000, r.around / 1000, r.reach, r.nan_is_close ? " or NaN" : "",
                 r.key == SkimRule::kNoKey ? "-" : index.schema[r.key].name);
    std::println(""), ++layer;
  }
}

int main(int, char** arguments) {
  const std::string folder = arguments[1];
  const Json meta = Json::parse(std::ifstream(folder + "/meta.json"));
  Table all;
  for (const Json& field : meta["columns"]) {
    const std::string path = folder + "/" + field[0].get<std::string>();
    Column& column = all.columns.emplace_back(Field{field[0], type_of(field[1])},
                                              Bytes(std::filesystem::file_size(path), 0));
    std::ifstream(path).read(column.data.data(), column.data.size());
  }
  all.rows = all.columns[0].data.size() / 8;
  FileSource source;
  auto timeline = std::make_shared<Timeline>();
  timeline->watermark = kAllTime.end;
  const auto runs = all.columns[kRunColumn].values<uint32_t>();
  double encoding = 0;
  for (size_t first = 0, end; first < all.rows; first = end) {
    const size_t left = std::ranges::upper_bound(runs, runs[first]) - runs.begin() - first;
    end = first + left / parts_for(left, 6 << 20);
    Table rows = all.slice(first, end - first);
    rows.columns.push_back({{"address", Type::kAddress}});
    encoding -= cpu_ms();
    EncodedSegment segment = encode_segment(rows);
    encoding += cpu_ms();
    segment.info.footer.volume = 1, segment.info.footer.object = source.starts.size() - 1;
    check(write(source.file, segment.bytes.data(), segment.bytes.size()) > 0, "write");
    source.starts.push_back(source.starts.back() + segment.bytes.size());
    if (first == 0 || runs[first] != runs[first - 1])
      timeline->add(
          {runs[first], 1, first, 0, std::make_shared<Schema>(rows.schema()), {{segment.info.first_time}}});
    Timeline::Run run = timeline->runs.back();
    run.rows += rows.rows, run.recorded[0].end = segment.info.last_time + 1;
    const_cast<Timeline::Run&>(timeline->runs.back()) = run;
    timeline->segments.push_back(
        {first, segment.info.rows, uint32_t(timeline->runs.size() - 1), segment.info});
  }
  const double rows = all.rows;
  all = {};

  Counters counters;
  SegmentCache cache(source, rows * option("BYTES", 10), counters);
  const auto index = cache.index(timeline->segments[0].stored);
  if (getenv("SKIMS")) show_skims(*cache.index(timeline->segments[option("SKIMS", 0)].stored));
  for (int depth = 0; depth <= option("WARM", -1); ++depth) {
    size_t bytes = 0;
    for (const Timeline::Segment& segment : timeline->segments)
      bytes += read_ahead(cache, segment.stored, Depth(depth));
    std::print("depth {}: {:.2f} B; ", depth, bytes / rows);
  }
  std::vector<std::pair<Slice, bool>> stretches;  // And whether each is a burst.
  for (const Timeline::Segment& segment : timeline->segments) {
    bool is_burst = false;
    uint64_t first = segment.first_row;
    for (const auto own = cache.index(segment.stored); const SkimRules::Edge& edge : own->skims.edges) {
      stretches.push_back({{{first}, segment.first_row + edge.row}, is_burst});
      first = segment.first_row + edge.row, is_burst = !is_burst;
    }
    stretches.push_back({{{first}, segment.first_row + segment.rows}, is_burst});
  }
  const auto page_time = std::chrono::milliseconds(int(option("PAGE_MS", 3)));
  const double warmed = counters["index_cache_bytes"];
  std::vector<char> flush(4 << 20);
  struct Sum {
    std::vector<double> ms, gains;
    double loop = 0, tested = 0, read = 0, first = 0, planning = 0, bursts = 0;
    std::array<std::pair<int, double>, 3> by_fate{};  // Served; a veto reads much; no skim of pairs.
  };
  std::map<std::string, Sum> sums;
  double ab[2] = {};
  for (int number = -1; const Json& drawn : meta["searches"]) {
    const std::string kind = drawn[0];
    if (++number != option("ONLY", number) ||
        (getenv("KINDS") ? !std::string_view(getenv("KINDS")).contains(kind)
                         : !getenv("ALL") && kind != "standard" && !kind.starts_with("ibd")))
      continue;
    const Json request = {{"search", drawn[1]}, {"output", getenv("OUTPUT") ? getenv("OUTPUT") : "count"}};
    if (getenv("ONLY")) std::println("{}", drawn[1].dump(1));
    std::vector<double> times, in_bursts;
    double planning = 1e9;
    Json found;
    try {
      for (int turn = 0; turn < option("TURNS", 4); ++turn) {
        std::ranges::fill(flush, turn);  // Real data does not fit the processor's cache.
        source.bytes = counters["skim_rows_searched"] = counters["exact_rows_searched"] = 0;
        prctl(PR_SET_NAME, "plan");  // For `perf report --comm`.
        const double began = cpu_ms();
        if (getenv("AB")) (turn % 2 ? setenv(getenv("AB"), "1", 1) : unsetenv(getenv("AB")));
        const Search search(request, timeline);
        prctl(PR_SET_NAME, turn > 0 ? "timed" : "first");
        if (getenv("TRACE")) std::println("TURN");
        const double start = cpu_ms();
        Tally total;
        in_bursts.push_back(0);
        for (const auto& [slice, is_burst] : stretches) {
          prctl(PR_SET_NAME, turn == 0 ? "first" : is_burst ? "burst" : "timed");
          in_bursts.back() -= is_burst * cpu_ms();
          for (std::optional<Cursor> from = slice.from; from;) {
            Page page = search.run({*from, slice.end}, {4 << 20, Clock::now() + page_time}, cache);
            add(total, page.tally);
            from = page.resume;
          }
          in_bursts.back() += is_burst * cpu_ms();
        }
        times.push_back(cpu_ms() - start - in_bursts.back()), planning = std::min(planning, start - began);
        prctl(PR_SET_NAME, "other");
        found = search.report(total)["count"];
        if (drawn[2] >= 0 && found != drawn[2]) std::println("WRONG: {} for {}", found.dump(), drawn.dump());
      }
    } catch (const Error& error) {
      std::println("refused: {:.100}", error.what());
      continue;
    }
    const double ms = std::ranges::min(times), bursts = std::ranges::min(in_bursts), loop = 1e3 * drawn[3].get<double>();
    if (getenv("EACH")) {
      std::print("  {} #{} {:.2f} ms, bursts {:.2f}, gain {:.1f}, {} found, skim {:.1f}% all {:.1f}% {:.1f} B |", kind,
                 number, ms, bursts, loop / (ms + bursts), found.dump(), 100 * counters["skim_rows_searched"] / rows,
                 100 * counters["exact_rows_searched"] / rows, source.bytes / rows);
      const Plan plan(request, timeline);
      if (plan.pair_condition.reach) std::print(" within {:.0f}", plan.pair_condition.reach->radius);
      for (size_t role = 0;
           const RoleLayers& each : plan.layer_chooser->choose(*index, timeline->runs[0].number)) {
        std::print(" {:.14}={:n}", plan.roles[role++].name, std::span(each.in(0)));
        if (!index->skims.edges.empty()) std::print("/{:n}", std::span(each.in(1)));
      }
      std::println("");
    }
    if (getenv("AB"))
      for (int k : {0, 1}) {
        double m = 1e9;
        for (size_t t = k; t < times.size(); t += 2) m = std::min(m, times[t]);
        ab[k] += m;
      }
    Sum& sum = sums[kind];
    const Plan plan(request, timeline);
    const uint32_t layer = plan.layer_chooser->choose(*index, timeline->runs[0].number)[0].in(0).front();
    const int fate = layer == 0 || !index->skims.all[layer - 1].is_of_pairs() ? 2 : source.bytes > rows;
    ++sum.by_fate[fate].first, sum.by_fate[fate].second +=
        getenv("MODEL") ? (0.15 * rows + 12 * counters["skim_rows_searched"] + 2 * counters["exact_rows_searched"] + 0.4 * source.bytes) / 1e6
                        : ms + bursts;
    sum.tested += counters["skim_rows_searched"] + counters["exact_rows_searched"], sum.read += source.bytes;
    sum.ms.push_back(ms), sum.gains.push_back(loop / (ms + bursts)), sum.bursts += bursts, sum.loop += loop, sum.first += times[0],
        sum.planning += planning;
  }
  if (getenv("AB"))
    std::println("{}: {:.2f} ms without {}, and {:.2f} with", folder.substr(folder.rfind(47)), ab[0],
                 getenv("AB"), ab[1]);
  if (getenv("WARM"))
    std::println("searches added {:.2f} B", (counters["index_cache_bytes"] - warmed) / rows);
  for (auto& [kind, s] : sums) {
    std::ranges::sort(s.ms), std::ranges::sort(s.gains);
    const double n = s.ms.size(), ms = std::ranges::fold_left(s.ms, 0.0, std::plus());
    std::println(
        "{:9} {:14} ns/row: mean {:6.3f} median {:6.3f} worst {:6.3f} first {:6.3f} loop {:5.2f} | gain "
        "{:5.1f} median {:5.1f} worst {:4.1f} | tested {:5.2f}% read {:5.2f} B | plan {:.2f} ms, {:.1f} B, "
        "{:.0f} ns | bursts {:.1f} ms",
        std::filesystem::path(folder).filename().string(), kind, ms / n * 1e6 / rows,
        s.ms[n / 2] * 1e6 / rows, s.ms.back() * 1e6 / rows, s.first / n * 1e6 / rows, s.loop / n * 1e6 / rows,
        s.loop / (ms + s.bursts), s.gains[n / 2], s.gains[0], 100 * s.tested / n / rows, s.read / n / rows, s.planning / n,
        source.starts.back() / rows, encoding * 1e6 / rows, s.bursts / n);
    if (!getenv("FALLS")) continue;
    std::print("falls {} {}", std::filesystem::path(folder).filename().string(), kind);
    for (const auto [searches, own] : s.by_fate) std::print(" {} {:.3f}", searches, own / n * 1e6 / rows);
    std::println(" {:.1f} {:.0f}", source.starts.back() / rows, encoding * 1e6 / rows);
  }
}
