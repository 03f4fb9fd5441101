#pragma once

#include "repair/salvage.h"
#include "snapshots/context.h"

namespace corrow::dataset {

std::set<std::string> datasets_in(const CatalogView& view);

// Has some nodes keep a memo of the catalog, for a recovery. See
// docs/formats/notes.md. Safe to use from many threads.
class MemoWriter {
 public:
  MemoWriter(Context& context, const cluster::Salvage& salvage) : context_(context), salvage_(salvage) {}

  // Of the catalog as this node now sees it. False if too few nodes keep it.
  bool write() const;
  // Returns once the disks show every removal of a user or node, and all rights. Throws kRetry.
  void confirm_removals() const;
  // Returns once the disks show which batches the dataset's live run has now, so that a recovery would keep
  // their snapshots' ids: by a memo, or else by a note. Throws kRetry.
  void confirm(const std::string& dataset) const;
  // The same, after a load. Those that were noted together cost the keepers one memo.
  void confirm_load(const std::string& dataset) const;
  // The same, after an append that took so long. Appends share their memos, and don't wait for keepers that
  // are much slower than that.
  void confirm_append(const std::string& dataset, Duration took);

 private:
  std::optional<cluster::Memo> compose() const;
  bool write_timed();
  void note_live_run(const std::string& dataset) const;
  void upkeep();

  Context& context_;
  const cluster::Salvage& salvage_;
  std::pair<Kv::Revision, std::map<NodeId, uint64_t>> spread_;  // What the upkeep last sent, and to whom.
  std::mutex timing_;                                           // Held while a memo is timed.
  Kv::Revision timed_revision_ = 0;  // Of the last such memo that enough have kept.
  std::atomic<Duration> took_{};     // Its time; for ever if too few kept it.
  std::atomic<bool> is_owed_ = false;
  std::jthread upkeep_ =
      run_periodically("memos", context_.options.memo_period, [this](const std::stop_token&) { upkeep(); });
};

}  // namespace corrow::dataset
