#include "recovery/late_history.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "live/live_steps.h"
#include "recovery/late_runs.h"
#include "writing/affirmed.h"

namespace corrow::dataset {
namespace {

using Step = pb::Note::Step;
using Entry = pb::Change::Run;
using Origin = std::pair<uint32_t, uint64_t>;  // A late write's epoch and revision.

constexpr size_t kMostRunsNamed = 100;
constexpr VersionId kNoVersion;

VersionId id_of(const Entry& entry) { return {entry.write(), entry.run()}; }

// Null unless the version has been a closed run's.
const Entry* find_in(const History& history, VersionId id) {
  const auto run = history.find(id.run);
  if (run == history.end()) return nullptr;
  const auto entry = std::ranges::find(run->second, id, id_of);
  return entry == run->second.end() ? nullptr : &*entry;
}

// What the steps say last of a run.
struct Last {
  const Step* step;
  const Entry* entry;
};

std::map<uint32_t, Last> last_entries(std::span<const Step* const> steps) {
  std::map<uint32_t, Last> last;
  for (const Step* step : steps) {
    for (const Entry& entry : step->change().runs()) last[entry.run()] = {step, &entry};
  }
  return last;
}

// A change that has brought a late write back.
struct MadeAnew {
  uint64_t revision = 0;
  Origin origin;
};

// What the catalog's changes of a dataset say of its runs.
struct Past {
  void catch_up(const CatalogView& view, const std::string& dataset) {
    while (const auto change = view.read<pb::Change>(key::change(dataset, revision + 1))) {
      ++revision;
      for (const Entry& entry : change->runs()) {
        if (entry.has_span()) history[entry.run()].push_back(entry);
        if (change->has_origin())
          made[entry.run()] = {revision, {change->origin().epoch(), change->origin().revision()}};
      }
    }
  }

  uint64_t revision = 0;
  History history;
  std::map<uint32_t, MadeAnew> made;  // The last for each run.
};

// What the catalog still lacks of a dataset's late writes.
struct Lacking {
  std::set<uint32_t> runs;
  uint64_t digest = 0;  // So that an agreement to give these up covers no others of the same runs.
};

// What the notes of one earlier epoch have of one dataset beyond the catalog.
class LateHistory {
 public:
  LateHistory(Context& context, const Evidence& evidence, Reinstatement& catalog, LateRuns& runs,
              std::string dataset, uint32_t epoch)
      : context_(context),
        evidence_(evidence),
        catalog_(catalog),
        runs_(runs),
        dataset_(std::move(dataset)),
        epoch_(epoch) {}

  // Brings back what follows the catalog's own history, with its ids. Returns the other steps.
  std::vector<const Step*> follow_all();
  // Adds to `lacking` what stays away.
  void bring_back(Lacking& lacking);
  // Enters the affirmations of versions that are current. Returns the others that the catalog lacks.
  std::vector<pb::Note::Affirmation> affirm_current();

 private:
  std::shared_ptr<const RunTable> latest() const {
    return context_.tables.latest(context_.catalog.view(), dataset_);
  }
  // A writer's way to it would wait for the recovery, of which this may be a part.
  std::shared_ptr<const RunTable> latest(Transaction& transaction) const {
    transaction.get<pb::Head>(key::head(dataset_));
    return context_.tables.latest(transaction.unguarded(), dataset_);
  }
  bool has_secret(uint64_t revision, uint64_t secret) const;
  void save_runs(std::span<const Entry> entries, Nanos closed_until);
  bool is_saved(Transaction& transaction, const Entry& entry) const;
  bool fits(Transaction& transaction, const RunTable& table, const pb::Change& change) const;
  void commit(const std::function<Step(const RunTable&)>& plan);
  bool follow(const Step& step);
  void make_anew(std::span<const Step* const> steps);
  void put_behind(const Step& late, Entry entry, Past& past);
  bool has_affirmed_run(Transaction& transaction, const pb::Change& change) const;
  bool is_overtaken(const Step& step) const;
  bool is_whole_since(const Step& first) const { return has_secret(first.revision() - 1, first.parent()); }
  void put_anew(const Step& late, std::span<const Entry> entries,
                const std::function<bool(const RunTable&, Entry&)>& adapt);
  void add_lacking(std::span<const Step* const> steps, Lacking& lacking) const;
  bool was_changed_after(const pb::Note::Affirmation& affirmation) const;

  Context& context_;
  const Evidence& evidence_;
  Reinstatement& catalog_;
  LateRuns& runs_;
  const std::string dataset_;
  const uint32_t epoch_;
};

bool LateHistory::has_secret(uint64_t revision, uint64_t secret) const {
  const auto change = context_.catalog.view().read<pb::Change>(key::change(dataset_, revision));
  return revision == 0 || (change && change->secret() == secret);
}

void LateHistory::save_runs(std::span<const Entry> entries, Nanos closed_until) {
  for (const Entry& entry : entries) {
    if (entry.version() == 0) continue;
    // An earlier try may have saved a part. Had the run been closed since, the table would have it.
    if (const auto table = latest(); table->find(entry.run()) == nullptr)
      runs_.extend(dataset_, id_of(entry), closed_until);
    runs_.save(dataset_, id_of(entry), closed_until);
  }
}

// A load that was under way at the backup may have been reclaimed since.
bool LateHistory::is_saved(Transaction& transaction, const Entry& entry) const {
  if (entry.version() == 0) return true;
  const auto staging = transaction.get<pb::Staging>(key::staging(entry.write()));
  if (staging && staging->state() != pb::Staging::OPEN &&
      !std::ranges::contains(staging->published(), entry.run()))
    return false;
  const auto version = transaction.unguarded().read<pb::Version>(key::version(id_of(entry)));
  return version &&
         (!entry.has_span() || !version->has_live() || watermark_of(*version) == entry.span().end());
}

bool LateHistory::has_affirmed_run(Transaction& transaction, const pb::Change& change) const {
  const std::set<uint32_t> affirmed = affirmed_after(transaction, dataset_, epoch_);
  return std::ranges::any_of(change.runs(),
                             [&](const Entry& entry) { return affirmed.contains(entry.run()); });
}

// Whether the change would have passed the checks of the write that made it, and undoes no later one.
bool LateHistory::fits(Transaction& transaction, const RunTable& table, const pb::Change& change) const {
  if (has_affirmed_run(transaction, change)) return false;
  std::vector<Entry> placed;
  for (const Entry& entry : change.runs()) {
    if (!is_saved(transaction, entry)) return false;
    if (table.is_live(entry.run())) {
      const auto live = transaction.get<pb::Version>(key::version(table.live->id));
      if (!runs_.is_untouched(table.live->id, *live) ||
          (entry.has_span() ? id_of(entry) != table.live->id : live->live().has_span()))
        return false;
    } else if (entry.has_span()) {
      placed.push_back(entry);
    } else if (entry.version() != 0) {
      const pb::Version::Live live = version_of(transaction.unguarded(), id_of(entry))->live();
      if (table.live || table.find(entry.run()) != nullptr ||
          (live.has_span() && !follows(from_record(live.span()), table.watermark)))
        return false;
    }
  }
  try {
    check_placement(transaction, table, placed);
  } catch (const Error& error) {
    if (error.fault() != Fault::kConflict) throw;
    return false;
  }
  return true;
}

// Does nothing unless the step has runs, follows the table, and fits.
void LateHistory::commit(const std::function<Step(const RunTable&)>& plan) {
  catalog_.transact([&](Transaction& transaction) {
    const auto table = latest(transaction);
    const Step step = plan(*table);
    if (step.change().runs().empty() || step.revision() != table->revision + 1 ||
        step.parent() != table->secret || !fits(transaction, *table, step.change()))
      return;
    // Appends are guarded by this record, so writing it stops those under way.
    if (table->is_live(step.change().runs(0).run())) {
      const std::string key = key::version(table->live->id);
      transaction.put(key, *transaction.get<pb::Version>(key));
    }
    put_step(transaction, dataset_, step);
  });
}

// With its secret, so that its snapshots have their ids again. False if that can't be, or not yet.
bool LateHistory::follow(const Step& step) {
  const auto table = latest();
  if (step.revision() != table->revision + 1 || step.parent() != table->secret) return false;
  save_runs(std::vector<Entry>(std::from_range, step.change().runs()),
            step.change().has_watermark() ? step.change().watermark() : table->watermark);
  commit([&](const RunTable&) { return step; });
  return has_secret(step.revision(), step.change().secret());
}

// `adapt` is false of an entry that is not to be made.
void LateHistory::put_anew(const Step& late, std::span<const Entry> entries,
                           const std::function<bool(const RunTable&, Entry&)>& adapt) {
  commit([&](const RunTable& table) {
    Step step;
    step.set_revision(table.revision + 1);
    step.set_parent(table.secret);
    step.mutable_change()->set_secret(random_id());
    step.mutable_change()->mutable_origin()->set_epoch(epoch_);
    step.mutable_change()->mutable_origin()->set_revision(late.revision());
    for (Entry entry : entries) {
      if (adapt(table, entry)) *step.mutable_change()->add_runs() = std::move(entry);
    }
    return step;
  });
}

// For a version that is whole only after a later late write has come back. One commit makes it current, and
// then that one again, so it is there to revert to.
void LateHistory::put_behind(const Step& late, Entry entry, Past& past) {
  const auto is_owed = [&](const CatalogView& view, const RunTable& table) {
    past.catch_up(view, dataset_);
    const RunTable::Entry* saved = table.find(entry.run());
    const MadeAnew& later = past.made[entry.run()];
    return saved != nullptr && saved->changed == later.revision &&
           later.origin > Origin(epoch_, late.revision()) && find_in(past.history, id_of(entry)) == nullptr;
  };
  if (const auto table = latest(); !is_owed(context_.catalog.view(), *table)) return;
  save_runs({&entry, 1}, kNoWatermark);
  catalog_.transact([&](Transaction& transaction) {
    const auto table = latest(transaction);
    if (!is_owed(transaction.unguarded(), *table)) return;
    const RunTable::Entry& saved = *table->find(entry.run());
    entry.set_version(saved.versions + 1);
    pb::Change change;
    change.set_secret(random_id());
    *change.mutable_origin() =
        transaction.unguarded().read<pb::Change>(key::change(dataset_, saved.changed))->origin();
    *change.add_runs() = entry;
    if (!fits(transaction, *table, change)) return;
    Step step;
    step.set_revision(table->revision + 1);
    *step.mutable_change() = change;
    put_step(transaction, dataset_, step);
    change.set_secret(random_id());
    *change.mutable_runs(0) = run_change(saved.id, saved.version, saved.span);
    put_change(transaction, dataset_, table->revision + 2, std::move(change));
  });
}

// The dataset has gone another way. Each run that only earlier late writes have changed since, if any, gets
// its versions in their order, by new changes.
void LateHistory::make_anew(std::span<const Step* const> steps) {
  const uint64_t shared = is_whole_since(*steps.front()) ? steps.front()->revision() - 1 : 0;
  const std::map<uint32_t, Last> last = last_entries(steps);
  Past past;
  const auto is_owed = [&](const Step& step, const RunTable& table, const Entry& entry) {
    if (table.is_live(entry.run())) return entry.has_span() && table.live->id == id_of(entry);
    const RunTable::Entry* saved = table.find(entry.run());
    if (saved == nullptr) return true;
    // A revert to the version that the run has is owed too: its origin keeps the writes before it out.
    const MadeAnew& earlier = past.made[entry.run()];
    return entry.has_span() &&
           (saved->changed <= shared ||
            (saved->changed == earlier.revision && earlier.origin < Origin(epoch_, step.revision())));
  };
  const auto is_owed_now = [&](const Step& step, const Entry& entry) {
    past.catch_up(context_.catalog.view(), dataset_);
    return is_owed(step, *latest(), entry);
  };
  const auto put = [&](const Step& step, std::span<const Entry> entries) {
    past.catch_up(context_.catalog.view(), dataset_);
    put_anew(step, entries, [&](const RunTable& table, Entry& entry) {
      const RunTable::Entry* saved = table.find(entry.run());
      const Entry* earlier = find_in(past.history, id_of(entry));
      entry.set_version(earlier != nullptr ? earlier->version() : saved != nullptr ? saved->versions + 1 : 1);
      return is_owed(step, table, entry);
    });
  };
  std::optional<Entry> open;
  for (const Step* step : steps) {
    std::vector<Entry> entries;
    for (const Entry& entry : step->change().runs()) {
      if (entry.version() != 0 && (entry.has_span() || last.at(entry.run()).entry == &entry) &&
          is_owed_now(*step, entry))
        entries.push_back(entry);
    }
    save_runs(entries, kNoWatermark);
    if (entries.empty()) continue;
    if (!entries.front().has_span()) {
      open = entries.front();
      continue;
    }
    put(*step, entries);
    // One that is in the way must not keep the others out.
    for (const Entry& entry : entries) {
      if (entries.size() > 1 && is_owed_now(*step, entry)) put(*step, {&entry, 1});
    }
  }
  for (const Step* step : steps) {
    for (const Entry& entry : step->change().runs()) {
      if (entry.has_span()) put_behind(*step, entry, past);
    }
  }
  // The live run is live again, or else closed where it ended.
  const auto version = open ? context_.catalog.view().read<pb::Version>(key::version(id_of(*open))) : nullptr;
  if (!version || !version->live().has_span()) return;
  const Step& opening = *last.at(open->run()).step;
  put(opening, {&*open, 1});
  if (latest()->is_live(open->run()) || !runs_.has_all_of(id_of(*open), id_of(*open), kNoWatermark)) return;
  *open->mutable_span() = version->live().span();
  put(opening, {&*open, 1});
}

void LateHistory::add_lacking(std::span<const Step* const> steps, Lacking& lacking) const {
  Past past;
  past.catch_up(context_.catalog.view(), dataset_);
  const auto table = latest();
  std::set<VersionId> ids;
  std::set<VersionId> wanted;  // To be current, by a change that has not come back.
  for (const Step* step : steps) {
    for (const Entry& entry : step->change().runs()) {
      if (entry.has_span()) ids.insert(id_of(entry));
    }
  }
  for (const auto& [run, last] : last_entries(steps)) {
    if (last.entry->version() == 0) continue;
    ids.insert(id_of(*last.entry));
    if (last.entry->has_span() && past.made[run].origin < Origin(epoch_, last.step->revision()))
      wanted.insert(id_of(*last.entry));
  }
  for (const auto& [id, run] : evidence_.runs) {
    const bool was_live = std::ranges::any_of(run.states, &pb::Version::has_live);
    if (run.batches.empty() ? was_live && run.dataset == dataset_
                            : run.batches.begin()->second.dataset == dataset_)
      ids.insert(id);
  }
  for (const VersionId id : ids) {
    const bool is_live = table->is_live(id.run);
    const RunTable::Entry* now = is_live ? &*table->live : table->find(id.run);
    const VersionId current = now != nullptr ? now->id : kNoVersion;
    const Nanos closed_until = is_live ? table->watermark : kNoWatermark;
    const auto is_in = [&](VersionId saved) { return runs_.has_all_of(id, saved, closed_until); };
    const auto is_kept = [&] {
      // Nothing would keep the missing changes from undoing a revert to the current version.
      if (wanted.contains(id)) return (id != current || is_whole_since(*steps.front())) && is_in(current);
      if (find_in(past.history, id) != nullptr) return is_in(id);
      return is_in(current) || std::ranges::any_of(past.history[id.run], is_in, id_of);
    };
    if (is_kept()) continue;
    lacking.runs.insert(id.run);
    lacking.digest += runs_.digest_of(id, closed_until);
  }
}

// Whether the dataset has had a write that keeps the step from ever following its table.
bool LateHistory::is_overtaken(const Step& step) const {
  const auto now = latest();
  const auto live = now->live ? version_of(context_.catalog.view(), now->live->id) : nullptr;
  if (step.revision() <= now->revision || (live && !runs_.is_untouched(now->live->id, *live))) return true;
  if (step.revision() > now->revision + 1) return false;
  bool is_affirmed = false;
  catalog_.transact(
      [&](Transaction& transaction) { is_affirmed = has_affirmed_run(transaction, step.change()); });
  return is_affirmed || step.parent() != now->secret;
}

std::vector<pb::Note::Affirmation> LateHistory::affirm_current() {
  std::vector<pb::Note::Affirmation> others;
  if (!evidence_.affirmations.contains(dataset_)) return others;
  catalog_.transact([&](Transaction& transaction) {
    const auto table = latest(transaction);
    std::vector<pb::Note::Affirmation> current;
    others.clear();
    for (const pb::Note::Affirmation& each : evidence_.affirmations.at(dataset_)) {
      if (is_entered(transaction.unguarded(), dataset_, each)) continue;
      const RunTable::Entry* entry = table->find(each.run());
      (entry != nullptr && entry->id.write == each.write() ? current : others).push_back(each);
    }
    affirm_again(transaction, dataset_, current);
  });
  return others;
}

// In its own history.
bool LateHistory::was_changed_after(const pb::Note::Affirmation& affirmation) const {
  if (!evidence_.steps.contains(dataset_)) return false;
  const auto& steps = evidence_.steps.at(dataset_);
  return std::any_of(steps.upper_bound(affirmation.revision()), steps.end(), [&](const auto& step) {
    return std::ranges::contains(step.second.change().runs(), affirmation.run(), &Entry::run);
  });
}

std::vector<const Step*> LateHistory::follow_all() {
  const auto table = latest();
  if (table->live) runs_.extend(dataset_, table->live->id, table->watermark);
  std::vector<const Step*> steps;
  if (evidence_.steps.contains(dataset_)) {
    for (const auto& [revision, step] : evidence_.steps.at(dataset_)) {
      if (!steps.empty() && steps.back()->change().secret() == step.change().secret()) continue;
      if (!has_secret(revision, step.change().secret()) && !follow(step)) steps.push_back(&step);
    }
  }
  return steps;
}

void LateHistory::bring_back(Lacking& lacking) {
  const std::vector<const Step*> steps = follow_all();
  // While nobody has written, the rest waits for more disks, and so keeps its ids.
  if (!steps.empty() && is_overtaken(*steps.front())) make_anew(steps);
  add_lacking(steps, lacking);
  for (const pb::Note::Affirmation& each : affirm_current()) {
    if (was_changed_after(each)) continue;
    lacking.runs.insert(each.run());
    lacking.digest += mix(each.write() + each.run());
  }
}

std::set<std::string> datasets_in(const Evidence& evidence) {
  std::set datasets(std::from_range, evidence.steps | std::views::keys);
  for (const RunEvidence& run : evidence.runs | std::views::values)
    datasets.insert(run.batches.empty() ? run.dataset : run.batches.begin()->second.dataset);
  datasets.insert_range(evidence.affirmations | std::views::keys);
  datasets.erase("");
  return datasets;
}

}  // namespace

std::vector<std::string> bring_back(Context& context, const cluster::Findings& findings,
                                    Reinstatement& catalog,
                                    const std::function<bool(ObjectId note, uint32_t epoch)>& is_older) {
  std::map<std::string, Lacking> lacking;
  std::vector<pb::Note::NamedTag> tags;
  const std::multimap<uint32_t, Evidence> epochs = evidence_by_epoch(findings, is_older);
  const auto for_each_history = [&](auto&& histories,
                                    const std::function<void(LateHistory, Lacking&)>& visit) {
    for (const auto& [epoch, evidence] : histories) {
      LateRuns runs(context, findings, evidence, catalog);
      for (const std::string& dataset : datasets_in(evidence))
        visit(LateHistory(context, evidence, catalog, runs, dataset, epoch), lacking[dataset]);
    }
  };
  // First, since they keep out the changes of earlier epochs.
  for_each_history(epochs, [](LateHistory history, Lacking&) { history.affirm_current(); });
  // Where two histories part, the later one was written without the other, and must not give way to it.
  const std::set<uint32_t, std::greater<>> numbers(std::from_range, epochs | std::views::keys);
  for (const uint32_t epoch : numbers) {
    for_each_history(std::ranges::subrange(epochs.lower_bound(epoch), epochs.upper_bound(epoch)),
                     [](LateHistory history, Lacking&) { history.follow_all(); });
  }
  for_each_history(epochs, [](LateHistory history, Lacking& away) { history.bring_back(away); });
  for (const Evidence& evidence : epochs | std::views::values) tags.append_range(evidence.tags);
  std::vector<std::string> doubts = catalog.put_tags(tags);
  for (const auto& [dataset, writes] : lacking) {
    const auto& [runs, digest] = writes;
    if (runs.empty()) continue;
    doubts.push_back(std::format(
        "dataset '{}': the disks show writes to runs {}{} that can't come back, since later writes are in "
        "their way or a part of them is on no disk; they would be given up (digest {:016x})",
        dataset, std::vector(std::from_range, runs | std::views::take(kMostRunsNamed)),
        runs.size() > kMostRunsNamed ? std::format(" and {} more", runs.size() - kMostRunsNamed) : "",
        digest));
  }
  return doubts;
}

}  // namespace corrow::dataset
