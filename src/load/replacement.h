#pragma once

#include "load/intake.h"

namespace corrow::dataset {

// What a reprocessing says that it means to do, though that is more often a mistake.
struct Consent {
  explicit Consent(const Json& request);

  std::vector<std::string> drop_columns;
  bool drop_events;
  bool trust_numbers;
};

// How an uploaded run differs from the saved version that it would replace. The arguments outlive it.
class Replacement {
 public:
  Replacement(const UploadedRun& run, const pb::Version& given, const pb::Version& saved, bool has_raw);

  // The key "changes" of a run in a dry run's answer.
  Json report() const;
  // Throws kInput if events without `raw` may not be the saved ones of their numbers.
  void check_same_events(const Consent& consent) const;
  // What it would drop without consent, if anything.
  std::optional<std::string> objection(const Consent& consent) const;

 private:
  const UploadedRun& run_;
  const pb::Version& saved_;
  bool goes_by_numbers_;  // It has no `raw`, nor just the saved rows, as one for a lost index may have.
  std::vector<std::string> added_;
  std::vector<std::string> dropped_;
  std::optional<uint64_t> dropped_records_ = 0;  // Unless that is all of them.
  Json retyped_ = Json::object();
};

}  // namespace corrow::dataset
