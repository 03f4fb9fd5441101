// Times the search engine alone, on generated segments in files: no cluster and no network.
//
//   engine_bench FOLDER RUNS THREADS SEARCHES.json [NAME-PATTERN]
//
// SEARCHES.json maps names to search requests. Segments are written to FOLDER on first use. Set SHOWER or
// SOURCE to put a 10 s burst in run 1, DIRT to multiply the radioactivity, and RAW to a mean record size.
// RUN_SECONDS, USER_COLUMNS, CACHE_MB and MS (how long to repeat each search) do as they say. WARM warms the
// cache first, as a node does. COLD empties the processor's caches before each search. HISTORY pads the
// timeline to that many segments, of which only the real ones are searched, as on one node of many.
// DISK empties the page cache before each search, and gives wall time.

#include <fcntl.h>
#include <malloc.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <print>
#include <random>
#include <regex>
#include <thread>

#include "index/segment_writer.h"
#include "search/output.h"
#include "sim/detector.h"

namespace corrow {
namespace {

double setting(const char* name, double otherwise) { return getenv(name) ? atof(getenv(name)) : otherwise; }
double cpu_ms() {
  if (getenv("DISK")) return Clock::now().time_since_epoch() / 1.0ms;
  return 1e3 * std::clock() / CLOCKS_PER_SEC; }

// Opens the file for each read, as a node does.
struct Files : ByteSource {
  std::vector<std::string> paths;
  template <class Use>
  void with(size_t file, Use use) {
    int descriptor = open(paths[file].c_str(), O_RDONLY);
    use(descriptor);
    close(descriptor);
  }
  void read(const Address& address, std::span<char> out) override {
    with(address.object, [&](int file) {
      if (pread(file, out.data(), out.size(), address.offset) != std::ssize(out) ||
          checksum({out.data(), out.size()}) != address.checksum)
        std::abort();
    });
  }
  void forget() {
    for (size_t i = 0; i < paths.size(); ++i) with(i, [](int file) { posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED); });
  }
};

// Records of `mean` bytes, give or take half, in packs of 64 MiB.
Column addresses(size_t rows, uint32_t mean) {
  Column column{{"address", Type::kAddress}, Bytes(rows * sizeof(Address), '\0')};
  std::mt19937 random(rows);
  Address at{.volume = 1};
  for (Address& address : column.values<Address>().first(mean > 0 ? rows : 0)) {
    at.offset += at.length;
    if (at.offset > 64 << 20) at = {.volume = 1, .object = at.object + 1};
    at.length = mean / 2 + random() % mean;
    at.checksum = random();
    address = at;
  }
  return column;
}

void write_run(const sim::Detector& detector, uint32_t run, const std::string& path) {
  Table rows = sim::generate_run(detector, run);
  rows.columns.push_back(addresses(rows.rows, setting("RAW", 63000)));
  double started = cpu_ms();
  EncodedSegment segment = encode_segment(rows);
  if (run == 1) std::println("encoded {:.1f} M rows a second", rows.rows / (cpu_ms() - started) / 1e3);
  std::ofstream(path)
      .write(segment.bytes.data(), segment.bytes.size())
      .write((char*)&segment.info, sizeof segment.info);
}

std::shared_ptr<Timeline> open_runs(const std::string& folder, uint32_t runs, Files& files) {
  sim::Detector detector{.run_seconds = static_cast<int64_t>(setting("RUN_SECONDS", 4000)),
                         .dirt = setting("DIRT", 1),
                         .user_columns = getenv("USER_COLUMNS") != nullptr};
  if (getenv("SHOWER")) detector.showers = {100};
  if (getenv("SOURCE")) detector.source_bursts = {100};
  std::filesystem::create_directories(folder);
  auto timeline = std::make_shared<Timeline>();
  timeline->watermark = detector.recorded(runs).end;
  std::shared_ptr<const Schema> schema;
  for (uint32_t run = 1; run <= runs; ++run) {
    std::string path = std::format("{}/{}", folder, run);
    if (!std::filesystem::exists(path)) write_run(detector, run, path);
    files.paths.push_back(path);
    SegmentInfo info;
    std::ifstream(path).seekg(-std::streamoff{sizeof info}, std::ios::end).read((char*)&info, sizeof info);
    info.footer.object = run - 1;
    if (!schema) {
      Footer footer = read_footer(files, info);
      schema = std::make_shared<Schema>(footer.schema);
      for (const auto& layer : footer.layers) {
        if (!layer) continue;
        double bytes = 0;
        for (const PiecePlace& piece : layer->pieces) bytes += piece.length;
        std::println("layer {}: {:.2f}% of rows, {:.2f} bytes an entry", int(layer->kind),
                     100.0 * layer->rows / info.rows, bytes / info.rows);
      }
    }
    timeline->add({run, 1, timeline->rows(), info.rows, schema, {detector.recorded(run)}});
    timeline->segments.push_back({timeline->rows(), info.rows, run - 1, info});
  }
  for (uint32_t run = runs + 1; timeline->segments.size() < setting("HISTORY", 0); ++run) {
    Interval recorded = detector.recorded(run + 1);
    timeline->add({run, 1, timeline->rows(), 7, schema, {recorded}});
    for (Nanos time = recorded.start; time < recorded.start + 7; ++time)
      timeline->segments.push_back({timeline->rows(), 1, run - 1, {1, time, time}});
    timeline->watermark = recorded.end;
  }
  return timeline;
}

[[gnu::noinline]] void empty_processor_caches() {
  static std::vector<char> other(128 << 20);
  for (size_t i = 0; i < other.size(); i += 64) ++other[i];
}

// Pages of 4 ms, as a node runs them.
int64_t run_search(const Json& request, const std::shared_ptr<Timeline>& timeline, SegmentCache& cache,
                   int threads) {
  Search search(request, timeline);
  std::vector<Slice> slices;
  for (const Timeline::Segment& segment : timeline->segments) {
    if (segment.rows == 1) break;
    slices.push_back({{segment.first_row}, segment.first_row + segment.rows});
  }
  std::atomic<size_t> next = 0;
  std::atomic<int64_t> count = 0;
  auto work = [&] {
    for (size_t i; (i = next++) < slices.size();) {
      for (std::optional<Cursor> from = slices[i].from; from;) {
        Page page = search.run({*from, slices[i].end}, {4 << 20, Clock::now() + 4ms}, cache);
        count += page.tally[kCountKey];
        from = page.resume;
      }
    }
  };
  std::vector<std::jthread> others;
  for (int i = 1; i < threads; ++i) others.emplace_back(work);
  work();
  others.clear();
  return count;
}

}  // namespace
}  // namespace corrow

int main(int argc, char** argv) {
  using namespace corrow;
  setlinebuf(stdout);
  mallopt(M_MMAP_THRESHOLD, 32 << 20);  // As corrowd does.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  Files files;
  auto timeline = open_runs(argv[1], atoi(argv[2]), files);
  Json searches = Json::parse(std::ifstream(argv[4]));
  for (const auto& [name, request] : searches.items()) {
    if (argc > 5 && !std::regex_match(name, std::regex(argv[5]))) continue;
    Counters counters;
    SegmentCache cache(files, size_t(setting("CACHE_MB", 1024)) << 20, counters);
    std::vector<Resident> held;
    for (const Timeline::Segment& segment : timeline->segments)
      if (getenv("WARM") && segment.rows > 1) held.push_back({segment.stored});
    cache.keep_resident(held);
    std::vector<double> times;
    int64_t count = 0;
    int64_t read = 0;
    for (double total = 0; times.size() < 2 || total < setting("MS", 400); total += times.back()) {
      read = counters["index_bytes_searched"];
      if (getenv("COLD")) empty_processor_caches();
      if (getenv("DISK")) files.forget();
      double started = cpu_ms();
      count = run_search(request, timeline, cache, atoi(argv[3]));
      times.push_back(cpu_ms() - started);
    }
    double planned = 0;
    for (int i = 0; i < 10; ++i) {
      if (getenv("COLD")) empty_processor_caches();
      double started = cpu_ms();
      Search(request, timeline);
      planned += (cpu_ms() - started) / 10;
    }
    double first = times.front();
    times.erase(times.begin());
    std::ranges::sort(times);
    std::println(
        "{:28} {:10} pairs  cpu ms: plan {:.3f} first {:8.2f} median {:8.3f} worst {:8.2f}  warm read {:5} "
        "MB  cached "
        "{:4} MB",
        name, count, planned, first, times[times.size() / 2], times.back(),
        (counters["index_bytes_searched"] - read) >> 20, counters["index_cache_bytes"] >> 20);
  }
}
