#pragma once

#include <set>

#include "snapshots/records.h"

// A write that asks for the version that a run has makes no change. After a restore it still leaves a trace,
// so that no late write takes its place. See docs/formats/notes.md.
namespace corrow::dataset {

// Among the affirmed runs, it stands for all that the dataset has: no late removal takes any of that.
inline constexpr uint32_t kWholeDataset = UINT32_MAX;

// Enters kWholeDataset too. Does nothing unless the catalog has been restored.
void affirm(Transaction& transaction, const std::string& dataset, std::set<uint32_t> runs = {});
// For a write that may have had no commit of its own. Throws kRetry.
void affirm(Catalog& catalog, const std::string& dataset);

// For a catalog that goes on in a later `epoch` without a recovery.
void carry_affirmed(Transaction& transaction, const std::string& dataset, uint32_t epoch);

// Enters what notes say.
void affirm_again(Transaction& transaction, const std::string& dataset,
                  std::span<const pb::Note::Affirmation> affirmations);
bool is_entered(const CatalogView& view, const std::string& dataset,
                const pb::Note::Affirmation& affirmation);

// Those that have no note yet, with only their epochs and runs.
std::vector<pb::Note::Affirmation> unnoted_affirmations(const CatalogView& view, const std::string& dataset,
                                                        const pb::Noted& noted);
void add_noted_affirmations(pb::Noted& noted, const pb::Note& note);

// The runs that were affirmed after the late writes of `epoch`. The transaction commits only if no more are.
std::set<uint32_t> affirmed_after(Transaction& transaction, const std::string& dataset, uint32_t epoch);

}  // namespace corrow::dataset
