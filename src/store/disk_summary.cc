#include "store/disk_summary.h"

#include "base/address.h"
#include "base/plain.h"

namespace corrow {
namespace {

struct Head {
  uint32_t checksum = 0;  // Of all that follows it.
  uint32_t index = 0;
  uint64_t volume = 0;
  uint32_t object = 0;
  uint32_t offset = 0;
};

// The bounds follow it.
struct Line {
  uint64_t volume = 0;
  uint32_t index = 0;
  uint32_t bounds = 0;
  uint64_t size = 0;
  uint64_t table_size = 0;
  uint64_t bytes = 0;
};

void take(std::string_view& bytes, std::span<char> out) {
  bytes.remove_prefix(bytes.copy(out.data(), out.size()));
}

}  // namespace

Bytes DiskSummary::encode() const {
  Head head{0, scrubbed.extent.index, scrubbed.extent.volume, scrubbed.object, scrubbed.offset};
  Bytes bytes(bytes_of(std::span(&head, 1)));
  for (const auto& [id, extent] : extents) {
    const auto bounds = static_cast<uint32_t>(extent.objects.size());
    const Line line{id.volume, id.index, bounds, extent.size, extent.table_size, extent.bytes};
    bytes.append(bytes_of(std::span(&line, 1))).append(bytes_of(std::span(extent.objects)));
  }
  head.checksum = checksum(std::string_view(bytes).substr(sizeof(head.checksum)));
  return bytes.replace(0, sizeof(head), bytes_of(std::span(&head, 1)));
}

DiskSummary DiskSummary::decode(std::string_view bytes) {
  if (bytes.size() < sizeof(Head)) return {};
  Head head;
  const uint32_t expected = checksum(bytes.substr(sizeof(head.checksum)));
  take(bytes, room_in(std::span(&head, 1)));
  if (head.checksum != expected) return {};
  DiskSummary summary{.scrubbed = {{head.volume, head.index}, head.object, head.offset}};
  while (!bytes.empty()) {
    Line line;
    take(bytes, room_in(std::span(&line, 1)));
    std::vector<uint32_t> objects(std::min<size_t>(line.bounds, bytes.size()));
    take(bytes, room_in(std::span(objects)));
    summary.extents[{line.volume, line.index}] = {line.size, line.table_size, line.bytes, std::move(objects)};
  }
  return summary;
}

}  // namespace corrow
