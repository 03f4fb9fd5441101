#pragma once

#include "snapshots/context.h"

// What an export and an import read of a dataset's state. See docs/protocol.md, "Copying".
namespace corrow::dataset {

inline constexpr size_t kSequenceLength = 3;

// What imports have made of a dataset.
struct CopyState {
  uint64_t origin = 0;            // 0 if it is no copy.
  std::vector<int64_t> sequence;  // Empty until an import has ended.
};
CopyState copy_state(const CatalogView& view, const std::string& dataset, const RunTable& table);

// The id of its snapshot at `origin`, or "" if no import made the tag.
std::string original_of(const pb::Tag& tag, uint64_t origin);

// The action "datasets", if the request names an "origin": just the copies of that.
Json list_copies(Context& context, const Caller& caller, const Json& request);

// The action "changes".
Json list_changes(Context& context, const Caller& caller, const Json& request);

}  // namespace corrow::dataset
