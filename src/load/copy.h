#pragma once

#include "base/json.h"
#include "snapshots/records.h"

namespace corrow::dataset {

// What another cluster knows of a version, and its events don't show.
struct Copy {
  uint32_t version = 0;
  bool declared = false;
  bool vouched = false;
  pb::Numbering numbering;
  std::vector<Interval> recorded;
};

// An upload's key "copies", by run.
class Copies {
 public:
  // Throws kConflict if it has any below level 8.
  Copies(const CatalogView& view, const Json& request);

  explicit operator bool() const { return !by_run_.empty(); }
  // Null for an ordinary upload. Throws kInput if only other runs are listed.
  const Copy* of(uint32_t run) const;
  uint32_t first_run() const { return by_run_.begin()->first; }

 private:
  std::map<uint32_t, Copy> by_run_;
};

// The id of a version, as clients have it. An absent one is 0.
std::string version_text(uint64_t write);
uint64_t version_in(const Json& request, const char* key);

// That of the version which the key "numbering" names, or else a new one.
pb::Numbering copied_numbering(const Json& request);

}  // namespace corrow::dataset
