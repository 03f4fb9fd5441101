#pragma once

#include "recovery/evidence.h"
#include "snapshots/run_table.h"

// A late removal knew nothing of what users have been told since the restore. So it is carried out only in a
// dataset that has answered no write since, not even one that changed nothing.
namespace corrow::dataset {

// Whether the removals among the era's next steps may follow. The transaction commits only if no write
// intervenes.
bool may_remove(Transaction& transaction, RunTables& tables, const Evidence& evidence, const Era& era,
                const std::string& dataset, std::span<const pb::Note::Step* const> steps);

}  // namespace corrow::dataset
