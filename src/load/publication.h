#pragma once

#include "load/intake.h"
#include "load/replacement.h"
#include "snapshots/losses.h"
#include "writing/present.h"

namespace corrow::dataset {

struct LoadRequest {
  std::string dataset;
  std::string receipt;  // A key, the same for every try.
  bool reprocess = false;
  std::optional<std::vector<Interval>> live;
  Present present;
  bool has_time_unit = false;
  bool expect_dates = false;
  bool numbers_events = false;  // By their rows in the upload.
  Consent consent;
  bool trims = false;  // `live` is what a trim leaves of the saved recorded time.
};

// Decides what an upload does to the run table, and makes that one change.
class Publication {
 public:
  // `base` is the table that the upload began on. Throws kInput if the upload's runs overlap each other,
  // or lie in the future or in 1970 by mistake.
  Publication(Context& context, const LoadRequest& request, const RunTable& base, const Uploaded& uploaded);

  // Each returns the key "runs" of the answer, or throws kConflict or kInput and changes nothing. Where
  // publish() would refuse to drop something, rehearse() reports that.
  Json rehearse();
  Json publish(Staging& staging);

 private:
  struct Candidate {
    const UploadedRun& run;
    pb::Version version;
    std::vector<Interval> recorded;
    Interval span;
  };
  struct Plan {
    std::vector<pb::Change::Run> changes;
    Json report = Json::array();
  };

  // `write` is nullopt for a dry run.
  Plan plan(Transaction& transaction, const RunTable& table, std::optional<uint64_t> write) const;
  bool is_current(const Candidate& candidate, const CatalogView& view, VersionId id) const;
  void check_numbering(const UploadedRun& run) const;
  void find_losses();
  void check_restores(uint32_t run, const Losses& losses) const;
  void check_replaceable(uint32_t run, const RunTable::Entry* saved) const;
  Json report_done(const RunTable& table, uint64_t write) const;

  Context& context_;
  const LoadRequest& request_;
  const RunTable& base_;
  bool has_raw_;
  std::vector<Candidate> candidates_;  // In order of time.
  // The saved versions that equal a candidate, but were hit by a write-off.
  std::map<VersionId, Losses> losses_;
};

// The action "revert".
Json revert(Context& context, const Json& request);

}  // namespace corrow::dataset
