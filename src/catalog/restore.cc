#include "catalog/restore.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/mix.h"
#include "catalog/long_reviews.h"

namespace corrow {
namespace {

using proto::Lineage;

const std::string kKey = "lineage";

// Null if the catalog was never restored.
std::shared_ptr<const Lineage> if_restored(std::shared_ptr<const Lineage> lineage) {
  return lineage && lineage->has_restore() ? std::move(lineage) : nullptr;
}

bool is_agreed(const Lineage::Restore& restore, NodeId node) {
  return restore.all_nodes_agreed() || std::ranges::contains(restore.nodes_agreed(), node);
}

std::string name_of(const Lineage& lineage) { return std::format("{:016x}", lineage.id()); }

// A disk that turns up is either added to those that were heard, or struck off those that were not.
std::string name_of_files(const Lineage& lineage) {
  uint64_t digest = mix(lineage.epoch()) + lineage.restore().unheard_size();
  for (const uint64_t disk : lineage.restore().heard()) digest += mix(disk);
  return std::format("{:016x}", digest);
}

// Those that may go as soon as the recovery has ended. Null if the review offers none.
Json name_of_offer(const Lineage::Restore& restore) {
  return restore.files_offered() != 0 ? Json(std::format("{:016x}", restore.files_offered())) : Json();
}

// If a disk among the remaining voters was old, the last commits are gone from the catalog, and nothing in it
// shows that. The disks do. What has been agreed stays so, unless the recovery has doubts.
void note_declaration(Transaction& transaction, uint64_t declaration) {
  Lineage record = *transaction.get<Lineage>(kKey);
  if (declaration == 0 || std::ranges::contains(record.declarations(), declaration)) return;
  record.add_declarations(declaration);
  const bool first = !record.has_restore();
  Lineage::Restore& restore = *record.mutable_restore();
  if (first) {
    restore.set_users_agreed(true);
    restore.set_all_nodes_agreed(true);
  }
  if (first || restore.recovered()) restore.set_after_declaration(true);
  restore.clear_recovered();
  restore.clear_recoverer();
  restore.clear_progress();
  restore.clear_doubts_agreed();
  restore.clear_salt();
  restore.clear_unreadable();
  restore.clear_unheard();
  restore.clear_passed();
  restore.clear_knows_disks();
  restore.clear_heard();
  restore.clear_unlabelled();
  restore.clear_hidden();
  restore.clear_first_epoch();
  transaction.put(kKey, std::move(record));
}

}  // namespace

RestoreReview::RestoreReview(Catalog& catalog, Kv::Lineage lineage) : catalog_(catalog) {
  bool noticed = false;
  catalog.transact([&](Transaction& transaction) {
    const auto stored = transaction.get<Lineage>(kKey);
    if (stored && stored->id() == lineage.id) return note_declaration(transaction, lineage.declaration);
    Lineage record;
    record.set_id(lineage.id);
    if (stored) record.set_epoch(stored->epoch());
    if (lineage.declaration != 0) record.add_declarations(lineage.declaration);
    // A backup of stored format 1 or 2 may have no such record.
    noticed = stored || lineage.restored;
    if (noticed) record.mutable_restore()->set_revision(transaction.unguarded().revision());
    transaction.put(kKey, std::move(record));
  });
  if (noticed) spdlog::warn("the catalog has been restored from a backup: run `corrow catalog review`");
}

void RestoreReview::add_operations(Api& api) {
  api.actions["agree_to_restore"] = {Role::kAdmin, [this](const Caller&, const Json& request) {
                                       agree(request);
                                       return Json::object();
                                     }};
  api.actions["unfold_review"] = {
      Role::kAdmin, [this](const Caller&, const Json& request) {
        const auto shown = request.at("doubts").get<std::vector<std::string>>();
        catalog_.sync();
        return Json{{"doubts", unfold_review(catalog_.view(), {shown.begin(), shown.end()})}};
      }};
}

void RestoreReview::agree(const Json& request) {
  const std::string id = request.at("id");
  const bool users = request.value("users", false);
  const auto nodes = request.value("nodes", std::set<NodeId>());
  const auto doubts = request.value("doubts", std::vector<std::string>());
  const auto files =
      request.contains("files") ? std::optional(request["files"].get<std::string>()) : std::nullopt;
  catalog_.transact([&](Transaction& transaction) {
    const auto stored = if_restored(transaction.get<Lineage>(kKey));
    if (!stored || name_of(*stored) != id)
      fail(Fault::kConflict, "{:.40?} is not the catalog's latest restore; run `corrow catalog review`", id);
    if (!nodes.empty()) require_recovered(transaction.unguarded());
    if (!nodes.empty() && stored->restore().late() > 0)
      fail(Fault::kRetry, "disks that the recovery had to do without are back, and are being read");
    if (!nodes.empty() && files && files != name_of_files(*stored)) {
      fail(Fault::kConflict,
           "a disk has turned up since those files were shown; run `corrow catalog review` again");
    }
    Lineage record = *stored;
    Lineage::Restore& restore = *record.mutable_restore();
    if (users) restore.set_users_agreed(true);
    if (!doubts.empty())
      restore.set_files_agreed(files && Json(*files) == name_of_offer(restore) ? restore.files_offered() : 0);
    for (const std::string& doubt : doubts) {
      for (auto* open : {restore.mutable_doubts(), restore.mutable_late_doubts()}) {
        const auto shown = std::ranges::find(*open, doubt);
        if (shown == open->end()) continue;
        open->erase(shown);
        if (!std::ranges::contains(restore.doubts_agreed(), doubt)) restore.add_doubts_agreed(doubt);
      }
    }
    // The next reading keeps what those doubts have offered, and until then no file is deleted.
    if (restore.late_doubts_size() < stored->restore().late_doubts_size()) {
      restore.set_late(restore.late() + 1);
      restore.set_read_again(restore.read_again() + 1);
    }
    if (!nodes.empty() && !restore.late_doubts().empty()) {
      fail(Fault::kConflict, "the files hold writes that are in doubt: {}; run `corrow catalog review`",
           restore.late_doubts(0));
    }
    for (const NodeId node : nodes) {
      if (!is_agreed(restore, node)) restore.add_nodes_agreed(node);
    }
    transaction.put(kKey, std::move(record));
  });
}

Json RestoreReview::status(const std::vector<NodeId>& running) const {
  const auto lineage = if_restored(catalog_.view().get<Lineage>(kKey));
  if (!lineage) return nullptr;
  std::vector<NodeId> nodes = running;
  std::erase_if(nodes, [&](NodeId node) { return is_agreed(lineage->restore(), node); });
  const bool users = !lineage->restore().users_agreed();
  const bool recovered = lineage->restore().recovered();
  const bool late = lineage->restore().late() > 0;
  const std::vector<std::string> late_doubts(std::from_range, lineage->restore().late_doubts());
  const bool has_news = lineage->restore().late() > lineage->restore().read_again();
  if (recovered && !has_news && !users && nodes.empty() && late_doubts.empty()) return nullptr;
  const std::string& progress = lineage->restore().progress();
  const Json recovery = {{"doubts", std::vector<std::string>(std::from_range, lineage->restore().doubts())},
                         {"files", name_of_offer(lineage->restore())}};
  return {
      {"id", name_of(*lineage)},
      {"users", users},
      {"nodes", nodes},
      {"doubts", late_doubts},
      {"folded", std::ranges::any_of(
                     recovered ? lineage->restore().late_doubts() : lineage->restore().doubts(), is_folded)},
      {"recovery", recovered ? Json() : recovery},
      {"progress", recovered && !late ? Json() : Json(progress)}};
}

Json RestoreReview::files() const {
  const auto lineage = last_restore(catalog_.view());
  return lineage ? Json(name_of_files(*lineage)) : Json();
}

std::shared_ptr<const Lineage> pending_recovery(const CatalogView& view) {
  auto lineage = if_restored(view.get<Lineage>(kKey));
  return lineage && !lineage->restore().recovered() ? std::move(lineage) : nullptr;
}

void require_recovered(const CatalogView& view) {
  if (!pending_recovery(view)) return;
  fail(Fault::kRetry,
       "the catalog was restored, or lost voters, and is recovering what the disks hold beyond it; that ends "
       "once an administrator has agreed to `corrow catalog review`");
}

void require_recovered(Transaction& transaction) {
  transaction.get<Lineage>(kKey);
  require_recovered(transaction.unguarded());
}

Lineage get_recovery(Transaction& transaction) {
  if (!pending_recovery(transaction.unguarded())) fail(Fault::kRetry, "the recovery has ended");
  return *transaction.get<Lineage>(kKey);
}

void put_recovery(Transaction& transaction, Lineage lineage) { transaction.put(kKey, std::move(lineage)); }

std::shared_ptr<const Lineage> last_restore(const CatalogView& view) {
  return if_restored(view.get<Lineage>(kKey));
}

void edit_restore(Transaction& transaction, const std::function<bool(Lineage::Restore&)>& edit) {
  Lineage lineage = *transaction.get<Lineage>(kKey);
  if (edit(*lineage.mutable_restore())) transaction.put(kKey, std::move(lineage));
}

uint32_t epoch_of(const CatalogView& view) {
  const auto lineage = view.get<Lineage>(kKey);
  return lineage ? lineage->epoch() : 0;
}

uint32_t epoch_of(Transaction& transaction) {
  transaction.get<Lineage>(kKey);
  return epoch_of(transaction.unguarded());
}

bool disk_awaits_review(const CatalogView& view, NodeId node) {
  const auto lineage = if_restored(view.get<Lineage>(kKey));
  if (!lineage) return false;
  const Lineage::Restore& restore = lineage->restore();
  return !restore.recovered() || restore.late() > 0 || !is_agreed(restore, node);
}

bool account_awaits_review(const CatalogView& view, const Record& account) {
  const auto lineage = if_restored(view.get<Lineage>(kKey));
  return lineage && !lineage->restore().users_agreed() && account.changed() <= lineage->restore().revision();
}

// Not before the first agreement: until then a disk that is empty may only have failed to be mounted.
void excuse_empty_disk(Catalog& catalog, NodeId node) {
  if (!disk_awaits_review(catalog.view(), node)) return;
  catalog.transact([&](Transaction& transaction) {
    Lineage record = *transaction.get<Lineage>(kKey);
    if (record.restore().nodes_agreed().empty() || is_agreed(record.restore(), node)) return;
    record.mutable_restore()->add_nodes_agreed(node);
    transaction.put(kKey, std::move(record));
  });
}

}  // namespace corrow
