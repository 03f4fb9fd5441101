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
  // The same, after an ordinary append that took so long. Appends share their memos. While the keepers are
  // much slower than that, it leaves the memo to the upkeep.
  void write_after_append(Duration took);

 private:
  std::optional<cluster::Memo> compose() const;
  void write_timed();
  void upkeep();

  Context& context_;
  const cluster::Salvage& salvage_;
  std::pair<Kv::Revision, std::map<NodeId, uint64_t>> spread_;  // What the upkeep last sent, and to whom.
  std::mutex timing_;                                           // Held while a memo is timed.
  Kv::Revision timed_revision_ = 0;                             // Of the last such memo.
  std::atomic<Duration> took_{};                                // Its time; for ever if too few kept it.
  std::atomic<bool> is_owed_ = false;
  std::jthread upkeep_ =
      run_periodically("memos", context_.options.memo_period, [this](const std::stop_token&) { upkeep(); });
};

}  // namespace corrow::dataset
