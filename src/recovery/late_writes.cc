#include "recovery/late_writes.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "catalog/restore.h"
#include "recovery/late_additions.h"
#include "recovery/late_history.h"
#include "recovery/memo_writer.h"
#include "snapshots/write_limits.h"
#include "writing/affirmed.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

using Entry = pb::Change::Run;

constexpr size_t kMostNamed = 100;

std::string prefix_of_offers(const std::string& dataset) {
  return dataset.substr(0, kMaxNameBytes - kLateSuffixBytes).append(kLateInfix);
}

// By their runs or revisions.
struct Writes {
  void add(uint64_t number, uint64_t which) {
    numbers.insert(number);
    digest += mix(which + number);
  }
  std::string text() const {
    return std::format(
        "{}{}", std::vector(std::from_range, numbers | std::views::take(kMostNamed)),
        numbers.size() > kMostNamed ? std::format(" and {} more", numbers.size() - kMostNamed) : "");
  }

  std::set<uint64_t> numbers;
  uint64_t digest = 0;  // So that an agreement covers no other writes with the same numbers.
};

constexpr std::string_view kRemovalsShown = "the disks show that its changes";

// What some changes took away.
struct Removals {
  void add(const pb::Note::Step& step) {
    const pb::Removal& removal = step.change().removal();
    for (const Entry& entry : removal.versions()) freed.add(entry.run(), 0);
    // What was only freed is freed again, if it has expired here too.
    if (!removal.packs().empty() || !removal.versions().empty()) return;
    changes.add(step.revision(), step.change().secret());
    for (const Entry& entry : step.change().runs()) deleted.add(entry.run(), 0);
    if (!removal.tag().empty() && tags.size() < kMostNamed) tags.push_back(removal.tag());
    has_all |= removal.all();
  }
  std::string text() const {
    std::string text = std::format(
        "{} {} deleted, expired or untagged something; that would stay as it is now, unless you repeat it",
        kRemovalsShown, changes.text());
    if (has_all) text += "; they deleted the dataset";
    if (!deleted.numbers.empty()) text += std::format("; they deleted runs {}", deleted.text());
    if (!tags.empty()) text += std::format("; they removed the tags {}", tags);
    if (!freed.numbers.empty())
      text += std::format(
          "; versions of runs {} were freed, so these may be unreadable until they are deleted or "
          "reprocessed",
          freed.text());
    return text;
  }

  Writes changes;  // By their revisions.
  Writes deleted;
  Writes freed;
  std::vector<std::string> tags;
  bool has_all = false;
};

// What neither the dataset nor those that were offered beside it have of one era's history.
class Leftovers {
 public:
  explicit Leftovers(const LateHistory& history);

  // The doubt that offers those that are whole; empty if none is.
  std::string offer() const;
  std::vector<std::string> doubts() const;
  // Makes the dataset. A run that would overlap another is left over again.
  void keep() const;

 private:
  CatalogView view() const { return history_.reading.context.catalog.view(); }
  void add_batches(VersionId id, const RunEvidence& run);
  void add_step(const pb::Note::Step& step);
  bool was_loaded_again(const pb::Note::Step& step, VersionId id) const;

  const LateHistory& history_;
  std::map<uint32_t, std::set<VersionId>> kept_;  // By run.
  std::map<VersionId, LateCopy> copies_;          // By live run.
  std::vector<std::vector<Entry>> changes_;       // Of the new dataset.
  std::map<uint32_t, VersionId> wanted_;          // By run: what its last write made current.
  LateAdditions additions_{history_};
  std::string name_;
  Writes whole_;
  Writes broken_;
  Removals removals_;
};

Leftovers::Leftovers(const LateHistory& history) : history_(history) {
  const std::string prefix = prefix_of_offers(history.dataset);
  const std::set<std::string> datasets = datasets_in(view());
  for (const std::string& name : datasets) {
    if (name != history.dataset && !name.starts_with(prefix)) continue;
    view().scan<pb::Change>(key::changes(name), [&](const std::string&, const auto& change) {
      for (const Entry& entry : change->runs()) kept_[entry.run()].insert(id_of(entry));
    });
  }
  for (const auto& [id, run] : history.era.runs) {
    const pb::Version* state = run.furthest();
    if (state != nullptr && state->has_live() &&
        (run.dataset.empty() ? kept_[id.run].contains(id) : run.dataset == history.dataset))
      add_batches(id, run);
  }
  std::map<uint32_t, uint64_t> changed;
  for (const auto& [revision, step] : history.own.steps) {
    if (!history.has_secret(revision, step.change().secret())) add_step(step);
    for (const Entry& entry : step.change().runs()) changed[entry.run()] = revision;
  }
  for (const Entry& copy : copies_ | std::views::values | std::views::transform(&LateCopy::entry)) {
    if (!std::ranges::contains(changes_ | std::views::join, id_of(copy), id_of)) changes_.push_back({copy});
  }
  for (const pb::Note::Affirmation& each : history.own.affirmations) {
    if (changed[each.run()] <= each.revision() && !is_entered(view(), history.dataset, each))
      wanted_[each.run()] = {each.write(), each.run()};
  }
  for (const Entry& entry : changes_ | std::views::join) whole_.add(entry.run(), entry.write());
  for (auto number = static_cast<uint32_t>(whole_.digest); name_.empty() || datasets.contains(name_);
       ++number)
    name_ = std::format("{}{:08x}", prefix, number);
}

void Leftovers::add_batches(VersionId id, const RunEvidence& run) {
  std::vector<RunState> saved;
  for (const VersionId each : kept_[id.run]) {
    if (auto state = saved_state(view(), each)) saved.push_back(*std::move(state));
  }
  LateCopy copy = history_.copy_of(id, saved);
  if (!copy.is_all()) broken_.add(id.run, id.write ^ run.furthest()->tries_digest());
  if (copy.has_any() && !kept_[id.run].contains(id_of(copy.entry()))) copies_.emplace(id, std::move(copy));
}

bool Leftovers::was_loaded_again(const pb::Note::Step& step, VersionId id) const {
  const pb::Version* late = history_.era.run(id).furthest();
  const CatalogView now = view();
  return late != nullptr && first_change(now, history_.dataset, step.revision() - 1, [&](const Entry& entry) {
           const auto saved =
               entry.run() == id.run ? now.read<pb::Version>(key::version(id_of(entry))) : nullptr;
           return saved && saved->fields_digest() == late->fields_digest() &&
                  saved->raw_digest() == late->raw_digest();
         });
}

void Leftovers::add_step(const pb::Note::Step& step) {
  // Its client has then tried again, or been told that it failed.
  const bool was_unanswered =
      !history_.reading.lacks_many && history_.own.reached && step.revision() > *history_.own.reached;
  if (step.change().has_removal() && !step.change().has_repeat() && !was_unanswered) removals_.add(step);
  std::vector<Entry> change;
  for (const Entry& entry : step.change().runs() | std::views::filter(&Entry::has_span)) {
    const VersionId id = id_of(entry);
    const pb::Version* state = history_.era.run(id).furthest();
    wanted_.erase(id.run);
    if (!was_unanswered) wanted_[id.run] = id;
    if (copies_.contains(id)) change.push_back(copies_.at(id).entry());
    if ((state != nullptr && state->has_live()) || kept_[id.run].contains(id) ||
        (was_unanswered && was_loaded_again(step, id)))
      continue;
    if (!history_.is_whole(id)) {
      broken_.add(id.run, id.write);
      continue;
    }
    const auto addition = state != nullptr && state->has_addition() ? history_.whole_state(id) : std::nullopt;
    const VersionId kept_as = addition ? additions_.add(*addition) : id;
    if (!kept_[id.run].contains(kept_as)) change.emplace_back(entry).set_write(kept_as.write);
  }
  if (!change.empty()) changes_.push_back(std::move(change));
}

std::string Leftovers::offer() const {
  if (changes_.empty()) return {};
  return std::format(
      "dataset '{}': the disks show writes to runs {} that do not follow on from what it has now; they would "
      "be "
      "kept apart, as the dataset '{}'",
      history_.dataset, whole_.text(), name_);
}

std::vector<std::string> Leftovers::doubts() const {
  std::vector<std::string> doubts;
  if (!changes_.empty()) doubts.push_back(offer());
  const auto add = [&](const std::string& text, uint64_t digest) {
    doubts.push_back(std::format("dataset '{}': {} (digest {:016x})", history_.dataset, text, digest));
  };
  if (!broken_.numbers.empty()) {
    add(std::format(
            "the disks show writes to runs {} that are incomplete, or in conflict; those would be given up",
            broken_.text()),
        broken_.digest);
  }
  if (!removals_.changes.numbers.empty()) add(removals_.text(), removals_.changes.digest);
  const auto table = history_.latest();
  std::map<uint64_t, uint64_t> named = history_.own.named;
  named.try_emplace(history_.own.reached.value_or(0), 0);
  Writes missing;
  for (const auto& [revision, secret] : named) {
    if (!history_.own.steps.contains(revision) &&
        (secret == 0 ? revision > table->revision : !history_.has_secret(revision, secret)))
      missing.add(revision, secret);
  }
  if (!missing.numbers.empty())
    add(std::format("its runs had changes {} that are on no disk; those would be given up", missing.text()),
        missing.digest);
  History past = read_history(view(), history_.dataset, table->revision);
  Writes undone;
  for (const auto& [run, id] : wanted_) {
    if (table->is_live(run) ? table->live->id == id
                            : std::ranges::contains(past[run], id, id_of) && id_of(past[run].back()) != id)
      undone.add(run, id.write);
  }
  if (!undone.numbers.empty()) {
    add(std::format(
            "the disks show writes to runs {} that closed them or chose another of their versions; they "
            "would stay as they are now",
            undone.text()),
        undone.digest);
  }
  return doubts;
}

void Leftovers::keep() const {
  for (const LateCopy& copy : copies_ | std::views::values)
    history_.reading.catalog.put_copy(name_, copy.make());
  for (const Entry& entry : changes_ | std::views::join) history_.save(id_of(entry));
  additions_.save_copies(name_);
  std::map<uint32_t, std::vector<VersionId>> versions;
  pb::Note::Step step;
  for (const std::vector<Entry>& change : changes_) {
    step.set_revision(step.revision() + 1);
    step.set_parent(step.change().secret());
    step.clear_change();
    step.mutable_change()->set_secret(random_id());
    for (Entry entry : change) {
      std::vector<VersionId>& ids = versions[entry.run()];
      if (!std::ranges::contains(ids, id_of(entry))) ids.push_back(id_of(entry));
      entry.set_version(std::ranges::find(ids, id_of(entry)) - ids.begin() + 1);
      *step.mutable_change()->add_runs() = std::move(entry);
    }
    if (!history_.commit(name_, step)) break;
  }
  if (latest_revision(view(), name_) == 0) fail(Fault::kRetry, "a late load is being reclaimed");
}

// They keep out the changes of earlier eras.
void affirm_current(const LateHistory& history) {
  const auto table = history.latest();
  std::vector<pb::Note::Affirmation> current = history.own.affirmations;
  std::erase_if(current, [&](const pb::Note::Affirmation& each) {
    const RunTable::Entry* entry = table->find(each.run());
    return each.run() != kWholeDataset && (entry == nullptr || entry->id.write != each.write());
  });
  history.reading.catalog.transact(
      [&](Transaction& transaction) { affirm_again(transaction, history.dataset, current); });
}

// What an administrator was told would stay does so, even if more disks let its removal follow on.
void affirm_agreed(const LateHistory& history, const proto::Lineage::Restore& restore) {
  const std::string start = std::format("dataset '{}': {}", history.dataset, kRemovalsShown);
  if (std::ranges::none_of(restore.doubts_agreed(),
                           [&](const std::string& doubt) { return doubt.starts_with(start); }))
    return;
  // A writer's way would wait for the recovery, of which this may be a part.
  history.reading.catalog.transact([&](Transaction& transaction) {
    pb::Note::Affirmation all;
    all.set_epoch(epoch_of(transaction.unguarded()));
    all.set_run(kWholeDataset);
    affirm_again(transaction, history.dataset, {&all, 1});
  });
}

// A friend's values wait for their events, and an expiry for the removal of a friend's tag.
void follow_in_turns(std::span<const LateHistory> histories) {
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (const LateHistory& history : histories) {
      const uint64_t before = history.latest()->revision;
      history.follow();
      const auto after = history.latest();
      has_moved |= after->revision > before && history.own.steps.contains(after->revision);
    }
  }
}

std::vector<std::string> offer_leftovers(const LateHistory& history, const proto::Lineage::Restore& restore) {
  const Leftovers left(history);
  const bool is_agreed = std::ranges::contains(restore.doubts_agreed(), left.offer());
  if (left.offer().empty() || !is_agreed) return left.doubts();
  left.keep();
  std::vector<std::string> doubts = offer_leftovers(history, restore);
  doubts.push_back(left.offer());
  return doubts;
}

}  // namespace

std::vector<std::string> bring_back(Context& context, const cluster::Findings& findings,
                                    const Evidence& evidence, Reinstatement& catalog) {
  const auto lineage = last_restore(context.catalog.view());
  const LateReading reading{context, findings, evidence, catalog,
                            lineage->restore().lacked_many() || !findings.is_complete()};
  std::map<std::string, std::set<std::string>> by_dataset;
  std::vector<pb::Note::NamedTag> tags;
  for (const Era& era : evidence.eras) {
    std::set datasets(std::from_range, era.datasets | std::views::keys);
    datasets.insert_range(era.runs | std::views::values | std::views::transform(&RunEvidence::dataset));
    datasets.erase("");
    std::vector<LateHistory> held_up;
    for (const std::string& dataset : datasets) {
      const LateHistory history(reading, era, dataset);
      affirm_agreed(history, lineage->restore());
      // An earlier era must not take the place of a later one that waits for more disks.
      if (by_dataset[dataset].empty() && history.follow()) held_up.push_back(history);
    }
    follow_in_turns(held_up);
    for (const std::string& dataset : datasets) {
      const LateHistory history(reading, era, dataset);
      affirm_current(history);
      by_dataset[dataset].insert_range(offer_leftovers(history, lineage->restore()));
    }
    tags.append_range(era.tags);
  }
  std::vector<std::string> doubts = catalog.put_tags(tags);
  doubts.append_range(by_dataset | std::views::values | std::views::join);
  return doubts;
}

}  // namespace corrow::dataset
