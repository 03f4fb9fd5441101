#pragma once

#include <set>

#include "snapshots/records.h"

// A write that asks for the version that a run has makes no change. After a restore it still leaves a trace,
// so that no late write takes its place. See docs/formats/notes.md.
namespace corrow::dataset {

// Does nothing unless the catalog has been restored.
void affirm(Transaction& transaction, const std::string& dataset, const std::set<uint32_t>& runs);

// The runs that were affirmed after the late writes of `epoch`. The transaction commits only if no more are.
std::set<uint32_t> affirmed_after(Transaction& transaction, const std::string& dataset, uint32_t epoch);

}  // namespace corrow::dataset
