#pragma once

#include "catalog/long_reviews.h"
#include "recovery/evidence.h"
#include "recovery/reinstatement.h"
#include "recovery/turn.h"

namespace corrow::dataset {

// After a restore, puts back in the catalog what the disks hold beyond the backup, and ends once an
// administrator has agreed to the outcome. It falls to one node, and any other may go on from its last
// commit. Disks that turn up afterwards only give salvage. See docs/formats/notes.md.
class Recovery {
 public:
  Recovery(Context& context, const cluster::Salvage& salvage) : context_(context), salvage_(salvage) {}

  // True once no recovery is pending. Call it regularly, from one thread.
  bool upkeep(const std::stop_token& stop);

 private:
  void attempt(const Progress& progress);
  void hear_late_witnesses(const Progress& progress);
  cluster::Findings survey(const Progress& progress) const;
  Progress progress_until(const std::stop_token& stop) const;
  bool hears_most(const cluster::Findings& findings) const;
  void remove_users_again(const cluster::Findings& findings) const;
  void edit(const std::function<bool(proto::Lineage::Restore&)>& change) const;
  bool has_witnesses(const cluster::Findings& findings);
  uint64_t salt() const;
  bool may_go_on(const std::vector<std::string>& review, uint64_t files = 0,
                 std::optional<bool> unreadable = {}) const;
  ReviewLines fold_open(std::vector<std::string> doubts,
                        const cluster::Salvage::Precondition& precondition) const;
  void finish(const Reinstatement& catalog, const cluster::Findings& findings, uint32_t epoch,
              const std::vector<std::string>& late_doubts);

  Context& context_;
  const cluster::Salvage& salvage_;
  const Turn turn_{context_, salvage_};
  Clock::time_point next_attempt_;
  std::vector<std::string> unheard_;  // The doubts about witnesses, as of the last try.
  Clock::time_point unheard_since_;
  // Apart from the upkeep, which goes on meanwhile.
  std::jthread late_ =
      run_periodically("late witnesses", context_.options.upkeep_period,
                       [this](const std::stop_token& stop) { hear_late_witnesses(progress_until(stop)); });
};

}  // namespace corrow::dataset
