#include "store/extent_read.h"

#include <algorithm>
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

}  // namespace

void read_extent(Extent& extent, std::span<FragmentRead> reads, Caching caching, DiskQueue::Turn& turn,
                 const std::stop_token& stop) {
  const auto window = std::make_shared<Window>(extent.open(caching), turn);
  std::vector<Placed> placed;
  for (FragmentRead& read : reads) {
    std::optional<Frame> found = extent.find(read.id.object);
    if (!found && read.from_draft) found = extent.find_draft(read.id.object);
    if (!found) continue;
    const FragmentFile frame(read.id, found->length, window, found->start());
    placed.push_back({&read, frame,
                      read.by_blocks() ? frame.span_of_blocks(read.offset, read.out.size())
                                       : frame.span_of_read(read.offset, read.out.size())});
  }
  std::erase_if(placed, [](const Placed& each) {
    if (each.span.begin == each.span.end) each.make();
    return each.span.begin == each.span.end;
  });
  std::ranges::sort(placed, {}, [](const Placed& each) { return each.span.begin; });

  for (auto first = placed.begin(); first != placed.end() && !stop.stop_requested();) {
    FragmentFile::Span span = first->span;
    auto last = std::next(first);
    for (; last != placed.end() && last->span.begin <= span.end + kWidestGap &&
           last->span.end <= span.begin + kLongestRead;
         ++last) {
      span.end = std::max(span.end, last->span.end);
    }
    if (last - first > 1 || first->read->by_blocks()) window->hold(span);
    for (const Placed& each : std::span(first, last)) each.make();
    first->read->disk_reads = std::exchange(window->disk_reads, 0);
    first = last;
  }
}

}  // namespace corrow
