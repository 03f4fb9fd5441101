#include "writing/receipts.h"

#include <algorithm>

#include "snapshots/request.h"

namespace corrow::dataset {
namespace {

constexpr uint64_t kNoWrite = 0;

}  // namespace

std::string receipt_key_of(const Json& request) {
  return key::receipt(dataset_of(request), request_id_of(request));
}

std::optional<uint64_t> dataset_revision_of(const Json& request) {
  if (!has(request, "dataset_revision")) return std::nullopt;
  const Json& given = request["dataset_revision"];
  if (!given.is_number_unsigned())
    fail(Fault::kInput, "'dataset_revision' must be the answer of the action 'revision', not {:.60}",
         given.dump());
  return given.get<uint64_t>();
}

std::optional<uint64_t> first_change(const CatalogView& view, const std::string& dataset, uint64_t after,
                                     const std::function<bool(const pb::Change::Run&)>& is_it) {
  for (uint64_t revision = after, latest = latest_revision(view, dataset); revision++ < latest;)
    if (std::ranges::any_of(view.read<pb::Change>(key::change(dataset, revision))->runs(), is_it))
      return revision;
  return std::nullopt;
}

bool is_done(Transaction& transaction, const std::string& receipt) {
  const auto saved = transaction.get<pb::Receipt>(receipt);
  if (saved && saved->write() == kNoWrite) fail(Fault::kConflict, "this 'request' has been abandoned");
  return saved != nullptr;
}

Json write_or_repeat(Context& context, const Json& request,
                     const std::function<Json(bool is_repeat)>& write) {
  const auto is_saved = [&, receipt = receipt_key_of(request)] {
    const auto saved = context.catalog.view().get<pb::Receipt>(receipt);
    return saved && saved->write() != kNoWrite;
  };
  if (is_saved()) return write(true);
  try {
    return write(false);
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput && error.fault() != Fault::kConflict) throw;
    context.catalog.sync();
    if (!is_saved()) throw;
  }
  fail(Fault::kRetry, "an earlier try of this 'request' has just been saved; ask again for its answer");
}

void fail_reused() {
  fail(Fault::kInput, "this 'request' was used for another upload or action; pick a new one for each");
}

std::shared_ptr<const RunTable> table_after(Context& context, const CatalogView& view,
                                            const std::string& dataset, const std::string& receipt,
                                            std::span<const uint32_t> runs) {
  const Record* saved = view.find(receipt);
  if (saved == nullptr) fail(Fault::kRetry, "the catalog was restored during the write");
  return context.tables.holding(view, dataset, revision_at(view, dataset, saved->changed()), runs);
}

Json abandon(Context& context, const Json& request) {
  const std::string receipt = key::receipt(dataset_of(request), hash_bytes(text_of(request, "request")));
  context.catalog.transact([&](Transaction& transaction) {
    if (!transaction.get<pb::Receipt>(receipt)) put_receipt(transaction, receipt, kNoWrite);
  });
  return Json::object();
}

}  // namespace corrow::dataset
