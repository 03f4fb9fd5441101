// Times the engine alone on one core, without a cluster, and checks each count. README.md says how to run it.
#include <fcntl.h>
#include <hwy/targets.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iostream>
#include <print>
#include <set>

#include "index/segment_writer.h"
#include "index/sketch.h"
#include "search/search.h"

using namespace corrow;

// Segments in one file, read through the kernel's cache and checked, as a node does.
struct FileSource : ByteSource {
  int file;
  std::vector<size_t> starts{0};
  size_t reads = 0, bytes = 0;
  void read(const Address& address, std::span<char> out) override {
    check(pread(file, out.data(), address.length, starts[address.object] + address.offset) == address.length, "read");
    check(checksum({out.data(), out.size()}) == address.checksum, "checksum");
    ++reads, bytes += address.length;
  }
  void read_together(std::span<const Address> ranges, std::span<char> out) override {
    check(pread(file, out.data(), out.size(), starts[ranges[0].object] + ranges[0].offset) == std::ssize(out), "read");
    for (const Address& range : ranges) check(checksum({&out[range.offset - ranges[0].offset], range.length}) == range.checksum, "checksum");
    ++reads, bytes += out.size();
  }
};

double cpu_ms() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

double option(const char* name, double otherwise) { return getenv(name) ? atof(getenv(name)) : otherwise; }

int main(int count, char** arguments) {
  if (getenv("AVX2")) hwy::DisableTargets(HWY_AVX2 - 1);
  const std::string folder = arguments[1];
  Table all;
  for (const Json& field : Json::parse(std::ifstream(folder + "/schema.json"))) {
    const std::string path = folder + "/" + field[0].get<std::string>();
    Column& column = all.columns.emplace_back(Field{field[0], field[1]}, Bytes(std::filesystem::file_size(path), 0));
    std::ifstream(path).read(column.data.data(), column.data.size());
  }
  all.rows = all.columns[0].data.size() / 8;
  FileSource source;
  source.file = open(folder.c_str(), O_TMPFILE | O_RDWR, 0600);
  auto timeline = std::make_shared<Timeline>();
  timeline->watermark = kAllTime.end;
  const auto runs = all.columns[kRunColumn].values<uint32_t>();
  double encoding = 0;
  for (size_t first = 0, end; first < all.rows; first = end) {
    end = std::min<size_t>(std::ranges::upper_bound(runs, runs[first]) - runs.begin(), first + (1 << 22));
    Table rows = all.slice(first, end - first);
    rows.columns.push_back({{"address", Type::kAddress}});
    encoding -= cpu_ms();
    EncodedSegment segment = encode_segment(rows, option("LEVEL", 7));
    encoding += cpu_ms();
    segment.info.footer.volume = 1, segment.info.footer.object = source.starts.size() - 1;
    check(write(source.file, segment.bytes.data(), segment.bytes.size()) > 0, "write");
    source.starts.push_back(source.starts.back() + segment.bytes.size());
    if (first == 0 || runs[first] != runs[first - 1])
      timeline->add({runs[first], 1, first, 0, std::make_shared<Schema>(rows.schema()), {{segment.info.first_time}}});
    Timeline::Run run = timeline->runs.back();
    run.rows += rows.rows, run.recorded[0].end = segment.info.last_time + 1;
    const_cast<Timeline::Run&>(timeline->runs.back()) = run;
    timeline->segments.push_back({first, segment.info.rows, uint32_t(timeline->runs.size() - 1), segment.info});
  }
  double rows = all.rows;
  all = {};
  std::println("{}: {:.1f} bytes a row, encoded in {:.0f} ns", folder, source.starts.back() / rows, encoding * 1e6 / rows);

  Counters counters;
  SegmentCache cache(source, rows * option("BYTES", 30), counters);
  if (getenv("SKIMS")) {
    Sketch sketch(cache, cache.footer(timeline->segments[option("SKIMS", 0)].stored), nullptr);
    for (const Skim& s : sketch.skims().all)
      std::println("    kind {} column {} least {} {} reach {:.0f} span {} us: {:.2f}% {} kB", int(s.kind), s.column, s.least, s.least_delayed,
                   std::min(sqrt(s.reach), 99.), s.span / 1000, 100. * s.rows / sketch.footer().rows, s.place.length / 1000);
    for (const auto& r : sketch.skims().rarities) std::print(" {}", sketch.footer().schema[r.column].name);
    std::println("; {} bursts", sketch.skims().bursts.size());
  }
  std::set<uint64_t> with_bursts;
  for (const Timeline::Segment& segment : timeline->segments)
    if (getenv("CALM") && !Sketch(cache, cache.footer(segment.stored), nullptr).skims().bursts.empty())
      with_bursts.insert(segment.first_row), rows -= segment.rows;
  std::vector<char> flush(48 << 20);
  struct Sum { double tested = 0; double first = 0, ms = 0, loop = 0, worst = 1e9, pairs = 0, reads = 0, bytes = 0, exact = 0, count = 0; };
  std::map<std::string, Sum> sums;
  std::ifstream searches(arguments[2]);
  int number = -1;
  for (std::string line; std::getline(searches, line);) {
    if (++number != option("ONLY", number)) continue;
    const Json drawn = Json::parse(line);
    const std::string kind = drawn["kind"];
    if (count > 3 && std::find(arguments + 3, arguments + count, kind) == arguments + count) continue;
    const std::string output = getenv("OUTPUT") ?: "count";
    Json request = {{"search", drawn["search"]}, {"output", output}, {"skims", !getenv("EXACT")}};
    if (output == "histogram") request["options"]["axes"] = Json::parse(R"([{"of": "prompt.energy", "bins": 100, "range": [0, 12]}])");
    std::vector<double> times;
    Sum& sum = sums[kind];
    try {
    for (int turn = 0; turn < option("TURNS", 2); ++turn) {
      if (!getenv("NO_FLUSH")) std::ranges::fill(flush, turn);  // Real data does not fit the processor's cache.
      source.reads = source.bytes = counters["skim_rows_searched"] = counters["sketch_rows_searched"] = counters["exact_rows_searched"] = 0;
      const Search search(request, timeline);
      prctl(PR_SET_NAME, turn > 0 ? "timed" : "first");  // For `perf report --comm`.
      const double start = cpu_ms();  // A node plans once for all its segments.
      Tally total;
      for (const Slice& slice : search.slices())
        for (std::optional<Cursor> from = slice.from; from && !with_bursts.contains(slice.from.prompt);) {
          Page page = search.run({*from, slice.end}, {4 << 20, Clock::now() + 3ms * int(option("SLOWER", 1))}, cache);
          add(total, page.tally);
          from = page.resume;
        }
      prctl(PR_SET_NAME, "other");
      times.push_back(cpu_ms() - start);
      if (const Json found = search.report(total)["count"]; output != "live_time" && with_bursts.empty() && found != drawn["count"])
        std::println("WRONG: {} for {}", found.dump(), line);
    }
    } catch (const Error& error) { std::println("refused: {:.100}", error.what()); continue; }
    const double ms = *std::min_element(times.begin() + (times.size() > 1), times.end()), loop = drawn["loop_ms"].get<double>() * rows / timeline->rows();
    if (getenv("EACH"))
      std::println("    {} #{} {:.3f} ns, gain {:.1f}, {} pairs, {} reads, skim {:.3f} sketch {:.3f} exact {}", kind, number, ms * 1e6 / rows, loop / ms, drawn["count"].dump(), source.reads,
                   counters["skim_rows_searched"] / rows, counters["sketch_rows_searched"] / rows, counters["exact_rows_searched"].load());
    sum.first += times[0], sum.ms += ms, sum.loop += loop, sum.worst = std::min(sum.worst, loop / ms), ++sum.count;
    sum.tested += counters["skim_rows_searched"] + counters["sketch_rows_searched"];
    sum.pairs += drawn["count"].get<double>(), sum.reads += source.reads, sum.bytes += source.bytes, sum.exact += counters["exact_rows_searched"];
  }
  for (const auto& [kind, s] : sums)
    std::println("  {:16} {:7.3f} ns/row (first {:6.2f})  loop {:7.2f}  gain {:5.1f} (worst {:4.1f})  pairs {:9.0f}  reads {:6.0f}  exact rows {:8.0f}  {:5.2f} B/row read  tested {:.2f}",
                 kind, s.ms / s.count * 1e6 / rows, s.first / s.count * 1e6 / rows, s.loop / s.count * 1e6 / rows, s.loop / s.ms, s.worst,
                 s.pairs / s.count, s.reads / s.count, s.exact / s.count, s.bytes / s.count / rows, s.tested / s.count / rows);
  std::println("  cache {:.1f} bytes a row", counters["index_cache_bytes"] / rows);
}
