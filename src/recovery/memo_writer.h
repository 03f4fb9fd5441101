#pragma once

#include "repair/salvage.h"
#include "snapshots/context.h"

namespace corrow::dataset {

std::set<std::string> datasets_in(const CatalogView& view);

// Has some nodes keep a memo of the catalog, for a recovery. No write fails for want of one. See
// docs/formats/notes.md. Safe to use from many threads.
class MemoWriter {
 public:
  MemoWriter(Context& context, const cluster::Salvage& salvage) : context_(context), salvage_(salvage) {}

  // Of the catalog as this node now sees it.
  void write() const;

 private:
  std::optional<cluster::Memo> compose() const;
  void upkeep();

  Context& context_;
  const cluster::Salvage& salvage_;
  std::pair<Kv::Revision, std::map<NodeId, uint64_t>> spread_;  // What the upkeep last sent, and to whom.
  std::jthread upkeep_ =
      run_periodically("memos", context_.options.memo_period, [this](const std::stop_token&) { upkeep(); });
};

}  // namespace corrow::dataset
