#include "recovery/hidden_history.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "recovery/evidence.h"
#include "recovery/memo_writer.h"
#include "volumes/volume.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

uint32_t first_epoch_of(const proto::Lineage& lineage) {
  return lineage.restore().has_first_epoch() ? lineage.restore().first_epoch() : lineage.epoch();
}

// The dataset's tags and live run get a new note with its next write, or from the upkeep.
void owe_note(Transaction& transaction, const std::string& dataset) {
  const auto saved = transaction.get<pb::Noted>(key::noted(dataset));
  if (!saved) return;
  pb::Noted noted = *saved;
  noted.clear_tags();
  transaction.put(key::noted(dataset), std::move(noted));
}

}  // namespace

HiddenHistory::HiddenHistory(Context& context, const cluster::Findings& findings,
                             const cluster::Salvage::Precondition& precondition)
    : context_(context) {
  context.catalog.sync();
  first_epoch_ = first_epoch_of(*last_restore(context.catalog.view()));
  const std::map<uint64_t, uint32_t> noted = volumes_with_notes_from(findings, first_epoch_);
  context.catalog.transact([&](Transaction& transaction) {
    precondition(transaction);
    const CatalogView& view = transaction.unguarded();
    proto::Lineage lineage = *last_restore(view);
    volumes_ = {std::from_range, lineage.restore().hidden()};
    uint32_t epoch = findings.memo.epoch() > lineage.epoch() ? findings.memo.epoch() + 1 : lineage.epoch();
    for (const auto& [id, last_epoch] : noted) {
      if (cluster::find_volume(view, id) == nullptr) volumes_.insert(id);
      if (volumes_.contains(id)) epoch = std::max(epoch, last_epoch + 1);
    }
    if (epoch == lineage.epoch() && std::ssize(volumes_) == lineage.restore().hidden_size()) return;
    lineage.mutable_restore()->mutable_hidden()->Assign(volumes_.begin(), volumes_.end());
    lineage.mutable_restore()->set_first_epoch(first_epoch_);
    lineage.set_epoch(epoch);
    put_recovery(transaction, std::move(lineage));
  });
  if (epoch_of(context.catalog.view()) == first_epoch_) return;
  // No memo of a shared epoch counts.
  const std::set<std::string> datasets = datasets_in(context.catalog.view());
  for (const auto some : datasets | std::views::chunk(context.options.keys_in_recovery_commit)) {
    context.catalog.transact([&](Transaction& transaction) {
      precondition(transaction);
      for (const std::string& dataset : some) owe_note(transaction, dataset);
    });
  }
}

bool HiddenHistory::is_older(ObjectId note, uint32_t epoch) const {
  return epoch < first_epoch_ || volumes_.contains(note.volume);
}

void HiddenHistory::disown() const {
  if (epoch_of(context_.catalog.view()) == first_epoch_) return;
  pb::Note note;
  note.mutable_claim()->set_first_epoch(first_epoch_);
  cluster::all_volumes(context_.catalog.view())([&](uint64_t id, const cluster::VolumePtr&) {
    if (cluster::tier_of(id) == cluster::kIndex && !volumes_.contains(id))
      note.mutable_claim()->add_volumes(id);
  });
  keep_note(context_, note);
}

}  // namespace corrow::dataset
