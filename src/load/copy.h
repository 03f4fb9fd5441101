#pragma once

#include "base/json.h"
#include "snapshots/run_table.h"

// What the steps of an import share. See docs/formats/datasets.md, "Imports".
namespace corrow::dataset {

// The id of a version, as clients have it. An absent one is 0.
std::string version_text(uint64_t write);
uint64_t version_in(const Json& request, const char* key);

// The key "origin" of a step. Throws kConflict below level 9.
uint64_t origin_of(const CatalogView& view, const Json& request);

// Throws kConflict if the dataset is a copy of `found`, and that is not `origin`.
void require_origin(const std::string& dataset, uint64_t found, uint64_t origin);

// An empty change of an import, which may follow `table`. Throws kConflict if the dataset can't take it.
pb::Change unseen_change(const std::string& dataset, const RunTable& table, uint64_t origin,
                         bool is_published);

}  // namespace corrow::dataset
