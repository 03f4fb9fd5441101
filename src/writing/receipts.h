#pragma once

#include "snapshots/context.h"

// A write commits a receipt with its change, so all tries of it have one effect and one answer.
namespace corrow::dataset {

// The key for the request's receipt.
std::string receipt_key_of(const Json& request);

// Whether the request has had its effect. Throws kConflict if its client has abandoned it.
bool is_done(Transaction& transaction, const std::string& receipt);

// Runs a write, and tells it whether an earlier try of its request has been saved. Such a repeat only finds
// that try's answer: the present may no longer admit the write. A refusal becomes kRetry if an earlier try
// is saved meanwhile, since it would tell the client that nothing has changed.
Json write_or_repeat(Context& context, const Json& request, const std::function<Json(bool is_repeat)>& write);

// For a request whose receipt is that of a write with another effect.
[[noreturn]] void fail_reused();

// A table that has `runs` as the write with that receipt left them. The view has the receipt.
std::shared_ptr<const RunTable> table_after(Context& context, const CatalogView& view,
                                            const std::string& dataset, const std::string& receipt,
                                            std::span<const uint32_t> runs);

// The action "abandon". Unless the request has had its effect, it never will.
Json abandon(Context& context, const Json& request);

// A recovery brings back changes, but no receipts. So a try that finds none looks for its own effect: in the
// changes after the request's "dataset_revision", if it has one.
std::optional<uint64_t> dataset_revision_of(const Json& request);
std::optional<uint64_t> first_change(const CatalogView& view, const std::string& dataset, uint64_t after,
                                     const std::function<bool(const pb::Change::Run&)>& is_it);

}  // namespace corrow::dataset
