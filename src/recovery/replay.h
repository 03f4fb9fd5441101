#pragma once

#include "recovery/batch_checks.h"
#include "recovery/last_batches.h"

namespace corrow::dataset {

// Brings one dataset from what the catalog has to what the disks show of one era. The arguments outlive it.
class Replay {
 public:
  Replay(Context& context, const cluster::Findings& findings, const Evidence& evidence, const Era& era,
         Reinstatement& catalog, std::string dataset)
      : context_(context),
        findings_(findings),
        evidence_(evidence),
        era_(era),
        catalog_(catalog),
        dataset_(std::move(dataset)) {}

  // Saves all that is known to have been committed. Returns what would be given up, for a person to read.
  // `untidy` are the dataset's runs that the catalog has as yet to be compacted.
  std::vector<std::string> save_facts(std::set<VersionId> untidy);

  // Then adds the live run's last batches, but saves none: a further disk may show that other tries were
  // committed. Returns what the dataset would be, for a person to read. The same `salt` gives the same id.
  std::string propose(uint64_t salt);

  void save_proposal();

 private:
  // What some steps need in the catalog before them.
  struct Gathered {
    std::map<VersionId, RunState> runs;
    std::map<VersionId, pb::Version> freed;
    std::multimap<uint64_t, RunState> freed_live;  // By revision.
    std::vector<const pb::Note::Step*> steps;
  };

  std::vector<uint64_t> saved_secrets() const;
  std::set<VersionId> find_freed() const;
  bool gather_freed(uint64_t revision, const pb::Change::Run& entry, Gathered& gathered) const;
  bool has_rival(const CatalogView& view, VersionId id) const;
  std::optional<RunState> best_state(VersionId id);
  bool gather_runs(const pb::Note::Step& step, Gathered& gathered);
  void save_compactions(std::set<VersionId> moved);
  void save_steps();
  void save_certain_batches();

  Context& context_;
  const cluster::Findings& findings_;
  const Evidence& evidence_;
  const Era& era_;
  Reinstatement& catalog_;
  const std::string dataset_;
  const BatchChecks checks_{context_, findings_, catalog_};

  const std::set<VersionId> freed_ = find_freed();
  std::set<std::string> doubts_;
  std::optional<RunState> live_;
  LastBatches last_;
};

}  // namespace corrow::dataset
