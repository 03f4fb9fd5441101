#pragma once

#include "snapshots/records.h"

// A batch's lead-in is the time from its start to its first event, or else to its end. The events can't show
// where it lay, so the catalog keeps those of the live run's latest batches.
namespace corrow::dataset {

inline constexpr int kLeadInsInPage = 16;
inline constexpr uint64_t kLeadInPages = 1024;

// In the transaction that commits the batch.
void put_lead_in(Transaction& transaction, const std::string& dataset, VersionId run, Interval step,
                 std::optional<Nanos> first_event);

struct EarlierStart {
  std::optional<Nanos> time;  // Of a saved batch that had no event from then until the time asked about.
  bool is_forgotten = false;  // The batches of that time are too old to tell.
};

// Finds nothing among batches that an earlier release or a recovery has committed.
EarlierStart start_before(const CatalogView& view, const std::string& dataset, VersionId run, Nanos time);

}  // namespace corrow::dataset
