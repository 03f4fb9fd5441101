#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// Consecutive segments of one version.
struct Rewrite {
  std::string dataset;
  VersionId id;
  uint64_t first_row = 0;
  std::span<const SegmentInfo> inputs;
};

// Replaces them by one segment, in today's format, and releases them. Rows keep their
// numbers and addresses. That is one commit, which changes nothing if one of them has been replaced
// meanwhile. Otherwise `also` may add to it, or return false to call it off. Throws kRetry.
void rewrite_segments(
    Context& context, const Rewrite& rewrite, const Persistence& persistence = {},
    const std::function<bool(Transaction&)>& also = [](Transaction&) { return true; });

// The same, for inputs that can't be read. `rows` are theirs.
void replace_segments(Context& context, const Rewrite& rewrite, Table rows, const Persistence& persistence,
                      const std::function<bool(Transaction&)>& also);

}  // namespace corrow::dataset
