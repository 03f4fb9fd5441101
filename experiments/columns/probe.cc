// What a segment costs to write, scan and pick from, through pread and the checksum. See journal/decisions/columns.md.
// Link it with this tree's libraries, or with -DUNITS and those of 0.8.0.
//
//   probe FILE [UNUSED_COLUMNS]
#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <print>

#include "../../tests/unit/index/rows.h"
#include "index/segment_cache.h"
#include "index/segment_writer.h"
#ifdef UNITS
#include "index/units.h"
#endif

#ifdef UNITS
#define INDEX footer
#else
#define INDEX index
#endif

using namespace corrow;

struct File : ByteSource {
  int fd;
  size_t reads = 0, bytes = 0;
  void read(const Address& address, std::span<char> out) override { read_together({&address, 1}, out); }
  void read_together(std::span<const Address> ranges, std::span<char> out) override {
    ++reads, bytes += pread(fd, out.data(), out.size(), ranges[0].offset);
    for (const Address& range : ranges)
      check(checksum({&out[range.offset - ranges[0].offset], range.length}) == range.checksum, "it is sound");
  }
};

double cpu_ns() {
  timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e9 + now.tv_nsec;
}

int main(int count, char** words) {
  constexpr size_t kRows = 1 << 22;
  Table table = detector_rows(kRows, 1);
  std::mt19937_64 random(1);
  for (int extra = 0; count > 2 && extra < std::atoi(words[2]); ++extra) {
    Column column{{std::format("u{}", extra), Type::kFloat32}, Bytes(kRows * 4, 0)};
    for (float& value : column.values<float>()) value = (random() % 1000000) * 1e-3;
    table.columns.insert(table.columns.end() - 1, column);
  }
  File file;
  auto time = [&](std::string_view what, double units, auto work) {
    double best = 1e300;
    for (int turn = 0; turn < 5; ++turn) {
      file.reads = file.bytes = 0;
      const double start = cpu_ns();
      work();
      best = std::min(best, cpu_ns() - start);
    }
    std::println("{:44} {:9.2f} ns {:9.1f} bytes {:9.5f} reads", what, best / units, file.bytes / units,
                 file.reads / units);
  };
  EncodedSegment segment;
#ifdef UNITS
  time("encode", kRows, [&] { segment = encode_segment(table, kLevel7, nullptr, std::move(segment.bytes)); });
#else
  time("encode, bare", kRows,
       [&] { segment = encode_bare_segment(table, nullptr, std::move(segment.bytes)); });
  std::println("{:.1f} bytes a row", 1.0 * segment.bytes.size() / kRows);
  time("encode", kRows, [&] { segment = encode_segment(table, nullptr, std::move(segment.bytes)); });
#endif
  std::println("{:.1f} bytes a row, and a footer of {}", 1.0 * segment.bytes.size() / kRows,
               segment.info.footer.length);
  std::ofstream(words[1]) << segment.bytes;
  file.fd = open(words[1], O_RDONLY);
  unlink(words[1]);
  Counters counters;
  SegmentCache cache(file, 40 << 20, counters), none(file, 0, counters);
  time("footer", 1, [&] { none.INDEX(segment.info); });

  Buffer out(kRows * 32);
  std::vector<size_t> all(table.columns.size());
  std::ranges::iota(all, 0);
  auto gather = [&](std::span<const uint32_t> rows, std::span<const size_t> columns, bool whole) {
#ifdef UNITS
    const auto footer = cache.footer(segment.info);
    const auto source = unit_source(
        *footer,
        [&](const PiecePlace& piece) { return std::make_shared<const Buffer>(cache.read(*footer, piece)); },
        {[&](const PiecePlace& piece) { return cache.piece(*footer, piece); },
         [&](auto ranges, auto room) { file.read_together(ranges, room); }});
    std::vector<WantedColumn> wanted;
    for (const size_t column : columns) wanted.push_back({column, &out.as<char>()[column << 18]});
    for (const auto some : rows | std::views::chunk(kBlockRows)) source->gather(some, wanted);
#else
    LayerReader reader(cache, cache.index(segment.info), 0);
    for (const auto some : rows | std::views::chunk(kBlockRows))
      for (const size_t column : columns)
        whole ? void(reader.values(column, some[0], some.size()))
              : reader.gather(column, some, &out.as<char>()[column << 18]);
#endif
  };
  std::vector<uint32_t> rows(kRows);
  std::ranges::iota(rows, 0);
  for (const size_t column : {0UZ, 2UZ, 3UZ, 7UZ, all.back()})
    time("scan of " + table.columns[column].field.name, kRows, [&] { gather(rows, {&column, 1}, true); });
  time("scan of time, energy and flags", kRows, [&] { gather(rows, {{0UZ, 3UZ, 7UZ}}, true); });
  for (const size_t apart : {100'000, 10'000, 1000, 100, 10}) {
    for (const std::span<const size_t> columns : {std::span(all), std::span(all).subspan(3, 1)})
      time(std::format("one row in {}, {} columns", apart, columns.size()), kRows / apart, [&] {
        rows.resize(kRows / apart);
        for (size_t index = 0; index < rows.size(); ++index) rows[index] = index * apart + random() % apart;
        gather(rows, columns, false);
      });
  }
}
