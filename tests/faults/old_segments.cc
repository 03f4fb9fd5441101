// Linked into the server in place of its own, these make it write old segments and convert none.

#include "index/segment_writer.h"
#include "live/conversion.h"

namespace corrow {

EncodedSegment encode_segment(const Table& rows, ThreadPool* helpers, Bytes room) {
  return encode_old_segment(rows, helpers, std::move(room));
}

void dataset::Converter::upkeep(const std::stop_token& /*stop*/) {}

}  // namespace corrow
