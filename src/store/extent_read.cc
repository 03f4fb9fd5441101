#include "store/extent_read.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace corrow {
namespace {

// Bridges the checksums, padding and header between two frames. More would slow a read from the cache.
constexpr uint64_t kWidestGap = 32 << 10;
constexpr uint64_t kLongestRead = 8 << 20;

// Reads a file, and serves from memory what lies in the stretch that it was last told to hold.
class Window : public File {
 public:
  Window(std::unique_ptr<File> file, DiskQueue::Turn& turn) : file_(std::move(file)), turn_(turn) {}

  // If that fails, each read has its own try, since the bad sector may lie in just one.
  void hold(FragmentFile::Span span) {
    held_ = {};
    const size_t size = span.end - span.begin;
    if (size > room_) bytes_ = std::make_unique_for_overwrite<char[]>(room_ = size);
    try {
      read(span.begin, {bytes_.get(), size});
      held_ = span;
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
    }
  }

  void read(uint64_t offset, std::span<char> out) override {
    if (offset >= held_.begin && offset + out.size() <= held_.end) {
      std::copy_n(bytes_.get() + (offset - held_.begin), out.size(), out.data());
    } else if (!out.empty()) {
      ++disk_reads;
      turn_.read(out.size(), [&] { file_->read(offset, out); });
    }
  }

  int disk_reads = 0;

  void write(uint64_t, std::string_view) override { refuse(); }
  void sync() override { refuse(); }
  void discard(uint64_t, uint64_t) override { refuse(); }

 private:
  static void refuse() { check(false, "a window is only read"); }

  const std::unique_ptr<File> file_;
  DiskQueue::Turn& turn_;
  FragmentFile::Span held_;
  std::unique_ptr<char[]> bytes_;
  size_t room_ = 0;
};

struct Placed {
  FragmentRead* read;
  FragmentFile frame;
  FragmentFile::Span span;

  bool is_empty() const { return span.begin == span.end; }
  void make() const {
    try {
      if (read->checksum) {
        frame.read(read->offset, read->out, *read->checksum);
      } else if (read->unchecked) {
        frame.read_unchecked(read->offset, read->out);
      } else {
        frame.read_blocks(read->offset, read->out);
      }
      read->length = frame.length();
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
    }
  }
};

// In the order of the file.
std::vector<Placed> place(Extent& extent, std::span<FragmentRead> reads, const std::shared_ptr<File>& file) {
  std::vector<Placed> placed;
  for (FragmentRead& read : reads) {
    std::optional<Frame> found = extent.find(read.id.object);
    if (!found && read.from_draft) found = extent.find_draft(read.id.object);
    if (!found) continue;
    const FragmentFile frame(read.id, found->length, file, found->start());
    placed.push_back({&read, frame,
                      read.by_blocks() ? frame.span_of_blocks(read.offset, read.out.size())
                                       : frame.span_of_read(read.offset, read.out.size())});
  }
  std::ranges::sort(placed, {}, [](const Placed& each) { return each.span.begin; });
  return placed;
}

// Reads that the disk makes as one.
struct Neighbours {
  FragmentFile::Span span;
  std::vector<Placed> members;
};

std::vector<Neighbours> join(std::span<const Placed> placed) {
  std::vector<Neighbours> joined;
  for (const Placed& each : placed) {
    if (each.is_empty()) continue;
    if (joined.empty() || each.span.begin > joined.back().span.end + kWidestGap ||
        each.span.end > joined.back().span.begin + kLongestRead)
      joined.push_back({each.span});
    joined.back().span.end = std::max(joined.back().span.end, each.span.end);
    joined.back().members.push_back(each);
  }
  return joined;
}

}  // namespace

void read_extent(Extent& extent, std::span<FragmentRead> reads, Caching caching, DiskQueue::Turn& turn,
                 const std::stop_token& stop) {
  const auto window = std::make_shared<Window>(extent.open(caching), turn);
  const std::vector<Placed> placed = place(extent, reads, window);
  for (const Placed& each : placed) {
    if (each.is_empty()) each.make();
  }
  for (const auto& [span, members] : join(placed)) {
    if (stop.stop_requested()) break;
    FragmentRead& first = *members.front().read;
    if (members.size() > 1 || first.by_blocks()) window->hold(span);
    for (const Placed& each : members) each.make();
    first.disk_reads = std::exchange(window->disk_reads, 0);
  }
}

size_t prefetch_extent(Extent& extent, std::span<FragmentRead> reads, size_t most) {
  const std::shared_ptr<File> file = extent.open(Caching::kOn);
  const std::vector<Neighbours> joined = join(place(extent, reads, file));
  for (const auto& [span, members] : joined | std::views::take(most))
    file->prefetch(span.begin, span.end - span.begin);
  return std::min(most, joined.size());
}

}  // namespace corrow
