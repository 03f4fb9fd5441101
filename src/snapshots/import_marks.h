#pragma once

#include "snapshots/records.h"

// Release 0.9.0 kept an import's state in the messages of its changes and tags. Its copies are read by those.
namespace corrow::dataset {

struct ImportMark {
  uint64_t origin = 0;
  int64_t revision = 0;  // The export's.
  std::string original;  // The id that the version or the tagged snapshot has in the export.
};

// A message may name the originals of several runs, and `run` chooses among them.
std::optional<ImportMark> import_mark(const pb::Author& author, uint32_t run = 0);

}  // namespace corrow::dataset
