// Linked into the server in place of its own, these make it write old segments and convert none.

#include "live/conversion.h"
#include "support/banded_segment.h"

namespace corrow {

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is the server's.
EncodedSegment encode_segment(const Table& rows, ThreadPool* /*helpers*/, Bytes /*room*/) {
  return banded::encode_segment(rows);
}

void dataset::Converter::upkeep(const std::stop_token& /*stop*/) {}

}  // namespace corrow
