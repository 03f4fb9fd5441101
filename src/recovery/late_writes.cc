#include "recovery/late_writes.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "catalog/long_reviews.h"
#include "catalog/restore.h"
#include "recovery/late_copy.h"
#include "recovery/tiling.h"
#include "snapshots/snapshot_id.h"
#include "snapshots/write_limits.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

using Entry = pb::Change::Run;

constexpr size_t kMostNamed = 100;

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
        "the disks show that its changes {} deleted, expired or untagged something; that would stay as it is "
        "now, unless you repeat it",
        changes.text());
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

bool is_being_reclaimed(Transaction& transaction, const Entry& entry) {
  const auto staging = transaction.get<pb::Staging>(key::staging(entry.write()));
  return staging && staging->state() != pb::Staging::OPEN &&
         !std::ranges::contains(staging->published(), entry.run());
}

// Whether its runs are saved, and it would pass the checks of the write that made it.
bool fits(Transaction& transaction, const RunTable& table, const pb::Change& change) {
  for (const Entry& entry : change.runs()) {
    if (is_being_reclaimed(transaction, entry) ||
        transaction.unguarded().find(key::version(id_of(entry))) == nullptr)
      return false;
  }
  if (change.has_published()) return table.is_published || !table.exists();
  try {
    check_placement(transaction, table, std::vector<Entry>(std::from_range, change.runs()));
  } catch (const Error& error) {
    if (error.fault() != Fault::kConflict) throw;
    return false;
  }
  return true;
}

// What neither the dataset nor those that were offered beside it have of one era's history.
class Leftovers {
 public:
  // `runs` are those of the era that name the dataset.
  Leftovers(const LateReading& reading, const Era& era, std::string dataset, const std::set<VersionId>& runs);

  // The doubt that offers those that are whole; empty if none is.
  std::string offer() const;
  std::vector<std::string> doubts() const;
  // Makes the dataset. A run that would overlap another is left over again.
  void keep() const;

 private:
  CatalogView view() const { return reading_.context.catalog.view(); }
  bool has_secret(uint64_t revision, uint64_t secret) const;
  std::optional<Nanos> closed_until(VersionId id) const;
  std::optional<RunState> whole_state(VersionId id) const;
  bool has_earlier_parts(const pb::Version& version, uint32_t run) const;
  bool commit(const pb::Note::Step& step) const;
  void add_batches(VersionId id, const RunEvidence& run);
  void add_step(const pb::Note::Step& step);
  bool was_loaded_again(const pb::Note::Step& step, VersionId id) const;

  const LateReading& reading_;
  const Era& era_;
  const std::string dataset_;
  const Era::Dataset& own_ = era_.dataset(dataset_);
  std::map<uint32_t, std::set<VersionId>> kept_;  // By run.
  std::map<VersionId, LateCopy> copies_;          // By live run.
  std::vector<std::vector<Entry>> changes_;       // Of the new dataset.
  std::map<uint32_t, VersionId> wanted_;          // By run: what its last write made current.
  std::set<VersionId> taken_;                     // The whole versions among those changes.
  std::string name_;
  Writes whole_;
  Writes broken_;
  Writes unusable_;  // A friend's values.
  std::set<std::string> unusable_columns_;
  Removals removals_;
  Writes imports_;  // Their switches, by revision.
  std::optional<std::vector<std::string>> key_;
};

Leftovers::Leftovers(const LateReading& reading, const Era& era, std::string dataset,
                     const std::set<VersionId>& runs)
    : reading_(reading), era_(era), dataset_(std::move(dataset)) {
  const std::string prefix = prefix_of_offers(dataset_);
  std::set datasets{dataset_};
  view().scan<pb::Head>(key::head(prefix), [&](const std::string& key, const auto&) {
    datasets.insert(key.substr(key::kHeads.size()));
  });
  std::set<VersionId> own = runs;
  for (const std::string& name : datasets) {
    view().scan<pb::Change>(key::changes(name), [&](const std::string&, const auto& change) {
      for (const Entry& entry : change->runs()) {
        kept_[entry.run()].insert(id_of(entry));
        if (era_.run(id_of(entry)).dataset.empty()) own.insert(id_of(entry));
      }
    });
  }
  for (const VersionId id : own) {
    const pb::Version* state = era_.run(id).furthest();
    if (state != nullptr && state->has_live()) add_batches(id, era_.run(id));
  }
  for (const auto& [revision, step] : own_.steps) {
    if (!has_secret(revision, step.change().secret())) add_step(step);
  }
  for (const Entry& copy : copies_ | std::views::values | std::views::transform(&LateCopy::entry)) {
    if (!std::ranges::contains(changes_ | std::views::join, id_of(copy), id_of)) changes_.push_back({copy});
  }
  for (const Entry& entry : changes_ | std::views::join) whole_.add(entry.run(), entry.write());
  for (auto number = static_cast<uint32_t>(whole_.digest); name_.empty() || datasets.contains(name_);
       ++number)
    name_ = std::format("{}{:08x}", prefix, number);
}

// Whether the catalog has that change.
bool Leftovers::has_secret(uint64_t revision, uint64_t secret) const {
  const auto change = view().read<pb::Change>(key::change(dataset_, revision));
  return change && change->secret() == secret;
}

// The watermark of the era's other runs, if it left this one live.
std::optional<Nanos> Leftovers::closed_until(VersionId id) const {
  Nanos until = kNoWatermark;
  for (const pb::Note::Step& step : own_.steps | std::views::values) {
    if (step.change().has_watermark()) until = step.change().watermark();
    for (const Entry& entry : step.change().runs()) {
      if (id_of(entry) == id && (entry.has_span() || entry.version() == 0)) return std::nullopt;
      if (entry.has_span()) until = std::max(until, entry.span().end());
    }
  }
  return until;
}

// A version that was never live, as the disks have it. nullopt unless that is whole.
std::optional<RunState> Leftovers::whole_state(VersionId id) const {
  const pb::Version* version = era_.run(id).furthest();
  if (version == nullptr || version->has_live() || version->freed()) return std::nullopt;
  std::vector<Tile> tiles;
  for (const pb::Segment& segment : reading_.evidence.segments_for(id, *version)) {
    if (reading_.catalog.is_whole(segment)) tiles.push_back({segment, true});
  }
  auto segments = choose_tiles(std::move(tiles), version->rows());
  if (!segments) return std::nullopt;
  RunState run{id, *version, *std::move(segments)};
  // It is kept without the version that it was made from, so an unknown one counts as none.
  run.version.set_inherits_from(version->inherits_from());
  return run;
}

// A friend's version can be read only with the earlier ones that it names.
bool Leftovers::has_earlier_parts(const pb::Version& version, uint32_t run) const {
  const CatalogView now = view();
  return std::ranges::all_of(version.addition().earlier(), [&](uint64_t write) {
    const VersionId id{write, run};
    if (!is_saved(now, id)) return taken_.contains(id);
    return !version_of(now, id)->freed() &&
           std::ranges::none_of(segments_of(now, id), [&](const SegmentInfo& segment) {
             return is_written_off(now, object_of(segment));
           });
  });
}

void Leftovers::add_batches(VersionId id, const RunEvidence& run) {
  std::vector<RunState> saved;
  for (const VersionId each : kept_[id.run]) {
    if (auto state = saved_state(view(), each)) saved.push_back(*std::move(state));
  }
  LateCopy copy(reading_, id, run, saved, closed_until(id));
  if (!copy.is_all()) broken_.add(id.run, id.write ^ run.furthest()->tries_digest());
  if (copy.has_any() && !kept_[id.run].contains(id_of(copy.entry()))) copies_.emplace(id, std::move(copy));
}

bool Leftovers::was_loaded_again(const pb::Note::Step& step, VersionId id) const {
  const pb::Version* late = era_.run(id).furthest();
  const CatalogView now = view();
  return late != nullptr && first_change(now, dataset_, step.revision() - 1, [&](const Entry& entry) {
           const auto saved =
               entry.run() == id.run ? now.read<pb::Version>(key::version(id_of(entry))) : nullptr;
           return saved && saved->fields_digest() == late->fields_digest() &&
                  saved->raw_digest() == late->raw_digest();
         });
}

void Leftovers::add_step(const pb::Note::Step& step) {
  // Its client has then tried again, or been told that it failed.
  const bool was_unanswered = !reading_.lacks_many && own_.reached && step.revision() > *own_.reached;
  if (step.change().has_imported()) {
    if (!step.change().imported().is_unseen() && !was_unanswered)
      imports_.add(step.revision(), step.change().secret());
  } else if (step.change().has_removal() && !step.change().has_repeat() && !step.change().has_key() &&
             step.change().findings().empty() && !was_unanswered) {
    removals_.add(step);
  }
  if (step.change().has_key() && !was_unanswered)
    key_.emplace(std::from_range, step.change().key().columns());
  std::vector<Entry> change;
  for (const Entry& entry : step.change().runs() | std::views::filter(&Entry::has_span)) {
    const VersionId id = id_of(entry);
    const pb::Version* state = era_.run(id).furthest();
    wanted_.erase(id.run);
    if (!was_unanswered) wanted_[id.run] = id;
    if (copies_.contains(id)) change.push_back(copies_.at(id).entry());
    if ((state != nullptr && state->has_live()) || kept_[id.run].contains(id) ||
        (was_unanswered && was_loaded_again(step, id)))
      continue;
    const bool was_saved = is_saved(view(), id);
    const bool has_rows = was_saved ? !version_of(view(), id)->freed() : whole_state(id).has_value();
    const bool is_whole = has_rows && (state == nullptr || has_earlier_parts(*state, id.run));
    if (state != nullptr && state->has_addition() &&
        (!is_whole || may_be_of_lost_batches(view(), *state, id.run))) {
      unusable_.add(id.run, id.write);
      for (const pb::Version::Field& field : state->schema()) unusable_columns_.insert(field.name());
    } else if (!is_whole) {
      broken_.add(id.run, id.write);
    }
    if (!is_whole) continue;
    taken_.insert(id);
    change.push_back(entry);
  }
  if (!change.empty()) changes_.push_back(std::move(change));
}

std::string Leftovers::offer() const {
  if (changes_.empty()) return {};
  return std::format(
      "dataset '{}': the disks show writes to runs {} that it lacks; they would be kept apart, as the "
      "dataset '{}'",
      dataset_, whole_.text(), name_);
}

std::vector<std::string> Leftovers::doubts() const {
  std::vector<std::string> doubts;
  if (!changes_.empty()) doubts.push_back(offer());
  const auto add = [&](const std::string& text, uint64_t digest) {
    doubts.push_back(std::format("dataset '{}': {} (digest {:016x})", dataset_, text, digest));
  };
  if (!broken_.numbers.empty()) {
    add(std::format(
            "the disks show writes to runs {} that are incomplete, or in conflict; those would be given up",
            broken_.text()),
        broken_.digest);
  }
  if (!unusable_.numbers.empty()) {
    add(std::format("the disks show values in the columns {} for runs {} that are incomplete, or belong to "
                    "batches that their dataset lacks; no search can use them, so add them again",
                    std::vector(std::from_range, unusable_columns_), unusable_.text()),
        unusable_.digest);
  }
  if (!imports_.numbers.empty()) {
    add(std::format(
            "the disks show that its changes {} ended an import; it would stay as it is now, unless you "
            "import again",
            imports_.text()),
        imports_.digest);
  }
  if (!removals_.changes.numbers.empty()) add(removals_.text(), removals_.changes.digest);
  const auto table = reading_.context.tables.latest(view(), dataset_);
  if (key_ && *key_ != table->key) {
    doubts.push_back(std::format(
        "dataset '{}': the disks show that it was given the key {}; its key would stay as it is now",
        dataset_, *key_));
  }
  std::map<uint64_t, uint64_t> named = own_.named;
  named.try_emplace(own_.reached.value_or(0), 0);
  Writes missing;
  for (const auto& [revision, secret] : named) {
    if (!own_.steps.contains(revision) &&
        (secret == 0 ? revision > table->revision : !has_secret(revision, secret)))
      missing.add(revision, secret);
  }
  if (!missing.numbers.empty())
    add(std::format("its runs had changes {} that are on no disk; those would be given up", missing.text()),
        missing.digest);
  History past = read_history(view(), dataset_, table->revision);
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

// False unless it follows the last one, and fits.
bool Leftovers::commit(const pb::Note::Step& step) const {
  bool is_there = false;
  reading_.catalog.transact([&](Transaction& transaction) {
    // A writer's way to the table would wait for the recovery, of which this may be a part.
    transaction.get<pb::Head>(key::head(name_));
    const auto table = reading_.context.tables.latest(transaction.unguarded(), name_);
    is_there = table->secret == step.change().secret();
    if (step.parent() != table->secret || !fits(transaction, *table, step.change())) return;
    put_step(transaction, name_, step);
    is_there = true;
  });
  return is_there;
}

void Leftovers::keep() const {
  for (const LateCopy& copy : copies_ | std::views::values) reading_.catalog.put_copy(name_, copy.make());
  for (const VersionId id : taken_) {
    if (is_saved(view(), id)) continue;
    if (const auto run = whole_state(id)) reading_.catalog.put_runs(dataset_, {&*run, 1});
  }
  std::map<uint32_t, std::vector<VersionId>> versions;
  std::map<VersionId, const pb::Change*> published;
  for (const pb::Note::Step& late : own_.steps | std::views::values)
    if (late.change().has_published()) published[id_of(late.change().runs(0))] = &late.change();
  pb::Note::Step step;
  for (const std::vector<Entry>& change : changes_) {
    step.set_revision(step.revision() + 1);
    step.set_parent(step.change().secret());
    step.clear_change();
    for (Entry entry : change) {
      if (published.contains(id_of(entry))) {
        *step.mutable_change() = *published.at(id_of(entry));
        step.mutable_change()->clear_imported();  // No switch follows.
        continue;
      }
      std::vector<VersionId>& ids = versions[entry.run()];
      if (!std::ranges::contains(ids, id_of(entry))) ids.push_back(id_of(entry));
      entry.set_version(std::ranges::find(ids, id_of(entry)) - ids.begin() + 1);
      *step.mutable_change()->add_runs() = std::move(entry);
    }
    step.mutable_change()->set_secret(random_id());
    if (!commit(step)) break;
  }
  if (latest_revision(view(), name_) == 0) fail(Fault::kRetry, "a late load is being reclaimed");
}

std::vector<std::string> offer_leftovers(const LateReading& reading, const Era& era,
                                         const std::string& dataset, const std::set<VersionId>& runs,
                                         const std::set<std::string>& agreed) {
  while (true) {
    const Leftovers left(reading, era, dataset, runs);
    if (!agreed.contains(left.offer())) return left.doubts();
    left.keep();
  }
}

}  // namespace

std::vector<std::string> offer_late_writes(Context& context, const cluster::Findings& findings,
                                           const Evidence& evidence, Reinstatement& catalog) {
  const auto lineage = last_restore(context.catalog.view());
  const LateReading reading{context, findings, evidence, catalog,
                            lineage->restore().lacked_many() || !findings.is_complete()};
  const std::set<std::string> agreed = agreed_lines(context.catalog.view());
  std::set<std::string> doubts;
  for (const Era& era : evidence.eras) {
    std::map<std::string, std::set<VersionId>> runs;  // By dataset.
    for (const std::string& dataset : era.datasets | std::views::keys) runs.try_emplace(dataset);
    for (const auto& [id, run] : era.runs) runs[run.dataset].insert(id);
    runs.erase("");
    for (const auto& [dataset, own] : runs) {
      catalog.report(std::format("looking for further writes to dataset '{}'", dataset));
      doubts.insert_range(offer_leftovers(reading, era, dataset, own, agreed));
    }
    doubts.merge(doubts_about_tags(context.catalog.view(), era.tags));
  }
  return {std::from_range, doubts};
}

}  // namespace corrow::dataset
