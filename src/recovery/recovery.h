#pragma once

#include "recovery/evidence.h"
#include "recovery/reinstatement.h"

namespace corrow::dataset {

// After a restore, puts back in the catalog what the disks hold beyond the backup. It falls to the first node
// that is up, and any other may start over. See docs/formats/notes.md.
class Recovery {
 public:
  Recovery(Context& context, const cluster::Salvage& salvage) : context_(context), salvage_(salvage) {}

  // True once no recovery is pending. Call it regularly, from one thread.
  bool upkeep(const std::stop_token& stop);

 private:
  void attempt(const std::stop_token& stop);
  bool may_go_on(const Reinstatement& catalog, const std::vector<std::string>& doubts);
  void save_tags(const Reinstatement& catalog, const Evidence& evidence);
  void finish(const Reinstatement& catalog, uint32_t epoch);

  Context& context_;
  const cluster::Salvage& salvage_;
  const uint64_t recoverer_ = random_id();
  Clock::time_point next_attempt_;
  std::vector<std::string> doubts_;
  Clock::time_point doubts_since_;
};

}  // namespace corrow::dataset
