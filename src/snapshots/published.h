#pragma once

#include "base/json.h"
#include "snapshots/run_table.h"

// A published name is a dataset with a run for each version. See docs/formats/datasets.md.
namespace corrow::dataset {

// The run of that version, or of the latest. Throws kInput if there is none.
const RunTable::Entry& published_version(const std::string& name, const RunTable& table,
                                         std::optional<uint32_t> version);

// The table of each published name.
std::map<std::string, std::shared_ptr<const RunTable>> published_names(RunTables& tables,
                                                                       const CatalogView& view);

// The status's `published`: how many `names` and `versions` there are, and their `bytes`.
Json published_totals(RunTables& tables, const CatalogView& view);

// The dataset's revisions that published results hold, each with its holder, for a person to read. It names
// only the versions, by their names and writes, that are `shown`.
std::multimap<uint64_t, std::string> published_holds(
    RunTables& tables, const CatalogView& view, const std::string& dataset,
    const std::function<bool(const std::string&, uint64_t)>& shown);

}  // namespace corrow::dataset
