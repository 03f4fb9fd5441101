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
  Consent consent;
  std::optional<Nanos> trims;       // At this time. `live` is what that leaves of the saved recorded time.
  Kv::Revision ordered = 0;         // The catalog's, before the first try.
  std::optional<uint64_t> seen;     // The dataset's revision then, which counts instead.
  std::vector<UploadedRun> beside;  // Runs that other uploads bring along with these: only their times.
  std::optional<Key> key;           // If it declares the dataset's.
  pb::Author author;
  bool has_pointers = false;
  bool is_repeat = false;  // It is only compared with the earlier try that was saved.
};

// Decides what an upload does to the run table, and makes that one change.
class Publication {
 public:
  // `base` is the table that the upload began on. Throws kInput if the upload's runs overlap each other,
  // or lie in the future or in 1970 by mistake.
  Publication(Context& context, const Caller& caller, const LoadRequest& request, const RunTable& base,
              const Uploaded& uploaded);

  // Each throws kConflict or kInput and changes nothing. Where publish() would refuse to drop something,
  // rehearse() reports that.
  Json rehearse();                 // Returns the key "runs" of the answer.
  Json publish(Staging& staging);  // Returns the answer, once all that it shows has its notes.

 private:
  struct Candidate {
    const UploadedRun& run;
    pb::Version version;
    std::vector<Interval> recorded;
    Interval span;
    bool is_renumbered = false;
  };
  struct Plan {
    std::vector<pb::Change::Run> changes;
    std::set<uint32_t> unchanged;
    Json report = Json::array();
  };

  // `write` is nullopt for a dry run.
  Plan plan(Transaction& transaction, const RunTable& table, std::optional<uint64_t> write) const;
  bool declares_key(const RunTable& table) const { return request_.key && *request_.key != table.key; }
  bool offer(Transaction& transaction, uint64_t write) const;
  void publish_alone(Staging& staging, const AgreedTime& time);
  void transact(const std::function<void(Transaction&)>& body);
  bool has_same_digests(const Candidate& candidate, const CatalogView& view,
                        const RunTable::Entry& entry) const;
  bool has_same_records(const Candidate& candidate, std::span<const SegmentInfo> saved) const;
  void examine_saved();
  void check_edges(const CatalogView& view, const RunTable& table, const UploadedRun& run) const;
  void check_same_upload() const;
  void check_ancestors(const CatalogView& view, const RunTable& table) const;
  void check_restores(uint32_t run, const Losses& losses) const;
  void check_replaceable(uint32_t run, const RunTable::Entry* saved) const;

  Context& context_;
  const Caller& caller_;
  const LoadRequest& request_;
  const RunTable& base_;
  const uint64_t seen_;  // The dataset's last revision that the upload may replace.
  bool has_raw_;
  std::vector<Candidate> candidates_;  // In order of time.
  // What reading shows of the saved versions that have a candidate's digests.
  struct Examined {
    Losses losses;
    bool is_same = false;
  };
  std::map<VersionId, Examined> examined_;
};

// The answer to a load whose receipt this node has seen. Throws kInput if that was a load of other runs.
Json published(Context& context, const std::string& dataset, const std::string& receipt,
               std::span<const uint32_t> runs);

// The action "revert".
Json revert(Context& context, const pb::Author& author, const Json& request);

}  // namespace corrow::dataset
