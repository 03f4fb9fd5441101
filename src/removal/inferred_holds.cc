#include "removal/inferred_holds.h"

#include "catalog/restore.h"
#include "membership/node_state.h"
#include "snapshots/tags.h"
#include "writing/notes.h"

namespace corrow::dataset {
namespace {

Kv::Revision last_change(const CatalogView& view, std::string_view prefix) {
  Kv::Revision last = 0;
  for (const auto& record : view.from(prefix)) {
    if (!record->key().starts_with(prefix)) break;
    last = std::max(last, record->changed());
  }
  return last;
}

}  // namespace

void InferredHolds::upkeep() {
  std::vector<pb::Note::NamedTag> owed;
  Kv::Revision changed = 0;
  {
    const CatalogView view = context_.catalog.view();
    // A node's upgrade changes its record, and ends its calls of that kind.
    changed = std::max(last_change(view, key::kTags), last_change(view, cluster::kMemberPrefix));
    if (changed == seen_ || pending_recovery(view)) return;
    owed = tags_with_unsaved_holds(view);
  }
  for (const pb::Note::NamedTag& tag : owed) {
    note_tag(context_, tag);
    context_.catalog.transact([&](Transaction& transaction) { extend_hold(transaction, tag); });
  }
  seen_ = changed;
}

}  // namespace corrow::dataset
