#pragma once

#include "base/table.h"
#include "volumes/objects.h"

namespace corrow::dataset {

// What a pack says of itself.
struct LabelledPack {
  uint64_t write = 0;
  std::map<uint32_t, Table> events;  // By run, in the bare schema.
};

// `data_fragments` is that of its volume. nullopt for a stripe, which may start like the first pack within
// it. Throws as `source` does, also for a pack without a label.
std::optional<LabelledPack> read_labelled_pack(ByteSource& source, ObjectId pack, uint32_t data_fragments);

}  // namespace corrow::dataset
