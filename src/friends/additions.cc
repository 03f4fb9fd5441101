#include "friends/additions.h"

#include <algorithm>
#include <ranges>

#include "base/parallel.h"
#include "expr/derive.h"
#include "friends/column_types.h"
#include "friends/friend.h"
#include "friends/merge_check.h"
#include "load/late_checks.h"
#include "load/publication.h"
#include "snapshots/authors.h"
#include "snapshots/expiry.h"
#include "snapshots/request.h"
#include "snapshots/usage.h"
#include "snapshots/write_limits.h"
#include "volumes/objects.h"
#include "writing/notes.h"
#include "writing/receipts.h"

namespace corrow::dataset {
namespace {

// Each version lists those before it, and a search looks through them all.
constexpr size_t kMostParts = 4096;
constexpr size_t kBytesInCommit = Kv::kMaxCommitBytes / 4;
constexpr size_t kBytesForKey = Kv::kMaxCommitBytes / Kv::kMaxOperations;

bool is_lost(const CatalogView& view, const Part& part) {
  return std::ranges::any_of(
      part.segments, [&](const SegmentInfo& segment) { return is_written_off(view, object_of(segment)); });
}

// Once the catalog has the request's receipt.
Json answer_to(Context& context, const std::string& dataset, const std::string& receipt,
               const Staging& staging, const Uploaded& uploaded) {
  Json answer =
      published(context, dataset, receipt,
                std::vector(std::from_range, uploaded.runs | std::views::transform(&UploadedRun::number)));
  for (auto&& [report, run] : std::views::zip(answer["runs"].get_ref<Json::array_t&>(), uploaded.runs))
    report["rows"] = run.rows;
  note_changes(context, dataset, std::nullopt, staging.persistence());
  return answer;
}

// One call, from its upload to its change of the run table.
class Addition {
 public:
  Addition(Context& context, Snapshots& snapshots, const Caller& caller, const Json& request)
      : context_(context),
        caller_(caller),
        dataset_(dataset_of(request)),
        receipt_(receipt_key_of(request)),
        author_(author_of(context, caller, "add_columns", request)),
        replaces_(flag_of(request, "replace")),
        of_name_(SnapshotName::parse(request.value("of", Json()), "of")),
        of_(snapshots.resolve(of_name_.dataset, of_name_.snapshot)) {
    const CatalogView view = context.catalog.view();
    if (const auto addition = an_addition_in(view, *of_.table))
      fail(Fault::kInput, "of: '{}' is a friend itself; add to '{}'", of_name_.dataset,
           addition->of_dataset());
    check_dataset(view, *context.tables.latest(view, dataset_));
    for (const Timeline::Run& run : of_.timeline->runs) {
      of_runs_[run.number] = &run;
      if (run.like_before == 0) taken_names_.insert_range(*run.schema | std::views::transform(&Field::name));
    }
  }

  // Refuses what it can before all is stored.
  void check_columns(const Batch& batch) const {
    if (batch.raw)
      fail(Fault::kInput, "a friend has no raw records: leave the column 'raw' out (--skip raw)");
    // Each is stored with another that says which values it has.
    if (constexpr size_t kMost = (kMaxColumns - kFirstSelectionColumn) / 2;
        batch.table.columns.size() > kMost + 2)
      fail(Fault::kInput, "there are {} columns to add; the limit is {} at a time",
           batch.table.columns.size() - 2, kMost);
    for (const Column& column : batch.table.columns) {
      const std::string& name = column.field.name;
      if (name == "run" || name == "event" || !taken_names_.contains(name)) continue;
      fail(Fault::kInput, "'{0}' already has a column '{1}': leave yours out (--skip {1}), or rename it",
           of_name_.dataset, name);
    }
  }

  Json publish(Staging& staging, const Uploaded& uploaded, ThreadPool& pool) {
    for (const UploadedRun& run : uploaded.runs)
      runs_.push_back(describe(staging.write(), uploaded.schema, run));
    for_each_index(&pool, runs_.size(), [&](size_t index) { examine(runs_[index]); });
    // Other jobs may add to the same runs meanwhile. Each round is won by one of them.
    for (bool is_recorded = false; !is_published(); is_recorded = true) {
      step();
      const auto table = context_.tables.latest(context_.catalog.view(), dataset_);
      check_dataset(context_.catalog.view(), *table);
      find_unrecorded_types(*table);
      for_each_index(&pool, runs_.size(), [&](size_t index) { merge(runs_[index], *table); });
      if (!is_recorded) record(staging);
      with_usage(context_, [&] { commit(staging); }, caller_.working);
    }
    Json answer = answer_to(context_, dataset_, receipt_, staging, uploaded);
    answer["notes"] = notes();
    return answer;
  }

 private:
  struct Run {
    uint32_t number;
    Interval span;
    pb::Version version;
    Part part;
    AddedTypes own_types;  // Of the part alone.
    // The write of the friend's version that `version` was merged with, or 0 for none.
    std::optional<uint64_t> follows;
    bool changes_nothing = false;
    std::optional<uint64_t> awaits;  // An event whose values must still be given again.
    bool awaits_all = false;         // The run has no such number now, so any event may be that one.
    bool is_recorded = false;        // The catalog has `version` as it is now.
  };

  // Some of a run's parts, with what they have between them.
  struct Values {
    std::vector<Part> parts;
    AddedTypes types;  // Empty if they are yet to be read.
    uint64_t events = 0;
  };

  void step() const {
    if (caller_.gone()) fail(Fault::kRetry, "the upload was cancelled");
    caller_.working();
  }

  // Throws kConflict if the request was abandoned.
  bool is_published() const {
    bool done = false;
    context_.catalog.transact([&](Transaction& transaction) { done = is_done(transaction, receipt_); });
    return done;
  }

  void check_dataset(const CatalogView& view, const RunTable& table) const {
    const auto addition = an_addition_in(view, table);
    if (addition && addition->of_dataset() != of_name_.dataset)
      fail(Fault::kInput, "'{}' is a friend of '{}', not of '{}'", dataset_, addition->of_dataset(),
           of_name_.dataset);
    if (!addition && (table.live || !table.closed.empty() || dataset_ == of_name_.dataset)) {
      fail(Fault::kInput,
           "'{}' holds events, and columns are added in a dataset of their own: connect to one with a new "
           "name "
           "(--dataset)",
           dataset_);
    }
  }

  Run describe(uint64_t write, const Schema& schema, const UploadedRun& run) const {
    pb::Version version;
    version.set_rows(run.rows);
    set_schema(version, schema);
    version.set_fields_digest(run.fields_digest);
    version.set_inherits_from(0);
    version.mutable_addition()->set_of_dataset(of_name_.dataset);
    version.mutable_addition()->set_of_snapshot(of_.id.text());
    version.mutable_addition()->set_replaces(replaces_);
    const auto found = of_runs_.find(run.number);
    if (found == of_runs_.end() || found->second->rows == 0)
      fail_stray(run.number, run.segments.front().min_event);
    const bool is_live = of_.table->is_live(run.number);
    const RunTable::Entry& entry = is_live ? *of_.table->live : *of_.table->find(run.number);
    version.set_numbered_by(numbered_by(entry.id, *version_of(context_.catalog.view(), entry.id)));
    version.mutable_addition()->set_of_write(entry.id.write);
    version.set_tries_digest(process_at(*version_of(context_.catalog.view(), entry.id), of_.id.watermark));
    return {run.number,
            is_live ? Interval{found->second->recorded.front().start, of_.id.watermark} : entry.span, version,
            Part(write, version, run.segments)};
  }

  [[noreturn]] void fail_stray(uint32_t run, uint64_t event) const {
    fail(Fault::kInput, "the snapshot {} of '{}' has no event {} in run {}", of_.id.text(), of_name_.dataset,
         event, run);
  }

  void examine(Run& run) {
    if (const auto stray =
            stray_event(run.part, *of_.timeline, *of_runs_.at(run.number), reads_.cache, [this] { step(); }))
      fail_stray(run.number, *stray);
    run.own_types = find_types({&run.part, 1});
  }

  AddedTypes find_types(std::span<const Part> parts) {
    AddedTypes types;
    for (const std::string& name : names_in(parts))
      types.emplace(name, find_type(parts, name, ~uint32_t{0}, reads_.cache, [this] { step(); }));
    return types;
  }

  // Nullopt if it takes reading.
  std::optional<AddedTypes> known_types(const CatalogView& view, VersionId id) const {
    const auto found = found_types_.find(id);
    return found == found_types_.end() ? recorded_types(*version_of(view, id)) : found->second;
  }

  // Whether all of the version's parts have this call's columns in this call's types, which then hold all.
  bool is_alike(const RunTable::Entry& entry) const {
    const AddedTypes& given = runs_.front().own_types;
    const std::vector<Part> parts = parts_of(context_.catalog.view(), entry.id);
    const auto is_as_given = [&](const Field& field) {
      const auto own = given.find(field.name);
      return own == given.end() || own->second.common == field.type;
    };
    return std::ranges::all_of(parts | std::views::transform(&Part::columns) | std::views::join, is_as_given);
  }

  void find_unrecorded_types(const RunTable& table) {
    std::optional<bool> all_alike;
    for (const RunTable::Entry& entry : table.closed) {
      if (known_types(context_.catalog.view(), entry.id)) continue;
      if (!all_alike)
        all_alike = std::ranges::all_of(table.closed, std::bind_front(&Addition::is_alike, this));
      if (*all_alike && !std::ranges::contains(runs_, entry.id.run, &Run::number)) continue;
      const std::vector<Part> parts = parts_of(context_.catalog.view(), entry.id);
      if (std::ranges::any_of(parts,
                              [&](const Part& part) { return is_lost(context_.catalog.view(), part); }))
        continue;
      found_types_[entry.id] = find_types(parts);
    }
  }

  static uint64_t write_of(const RunTable& table, uint32_t run) {
    const RunTable::Entry* saved = table.find(run);
    return saved == nullptr ? 0 : saved->id.write;
  }

  // Makes the run's version follow the one in `table`.
  void merge(Run& run, const RunTable& table) {
    const VersionId saved{write_of(table, run.number), run.number};
    if (run.follows == saved.write) return;
    Values earlier = saved.write == 0 ? Values() : values_of(saved);
    run.awaits.reset();
    run.awaits_all = false;
    if (earlier.parts.empty() || can_merge(run, earlier)) {
      record_values(run, merged(run, std::move(earlier)));
    } else {
      record_values(run, given_again(run, std::move(earlier)));
    }
    run.follows = saved.write;
    run.is_recorded = false;
  }

  Values values_of(VersionId id) {
    Values values{parts_of(context_.catalog.view(), id)};
    values.types = known_types(context_.catalog.view(), id).value_or(AddedTypes());
    values.events = version_of(context_.catalog.view(), id)->addition().events();
    return values;
  }

  Values merged(Run& run, Values values) {
    if (values.types.empty()) values.types = find_types(values.parts);
    const Overlap overlap = overlap_of(run.number, run.part, values.parts, reads_.cache, [this] { step(); });
    if (!overlap.changes_nothing && overlap.still_count.size() >= kMostParts) {
      fail(Fault::kInput,
           "run {} has had {} additions, which is the limit: add more at a time, to another friend",
           run.number, kMostParts);
    }
    run.changes_nothing = overlap.changes_nothing;
    const std::set counting(std::from_range, overlap.still_count);
    std::erase_if(values.parts, [&](const Part& part) { return !counting.contains(part.write); });
    values.parts.push_back(run.part);
    values.events += run.part.rows - overlap.shared_events;
    settle_types(run, values.parts, values.types);
    return values;
  }

  // `parts` are those of the run's new version, and `types` those of the one before.
  void settle_types(const Run& run, std::span<const Part> parts, AddedTypes& types) {
    for (const auto& [name, own] : run.own_types) {
      const auto [known, is_new] = types.try_emplace(name, own);
      AddedType& type = known->second;
      type.join(own);
      if (is_new || !replaces_) continue;
      const AddedType left =
          find_type(parts, name, type.traits & ~own.traits, reads_.cache, [this] { step(); });
      // Erasing the last value leaves the type as it was.
      type = left.traits == 0 ? AddedType{type.common, type.traits & AddedType::kGiven}
                              : AddedType{left.common, left.traits | own.traits};
    }
  }

  static void record_values(Run& run, const Values& values) {
    run.version.set_numbered_by(run.awaits ? 0 : run.part.numbered_by);
    pb::Version::Addition& addition = *run.version.mutable_addition();
    addition.set_events(values.events);
    addition.clear_earlier();
    for (const Part& part : values.parts | std::views::take(values.parts.size() - 1))
      addition.add_earlier(part.write);
    addition.clear_columns();
    for (const std::string& name : names_in(values.parts)) {
      pb::Version::Field& field = *addition.add_columns();
      field.set_name(name);
      field.set_type(std::to_underlying(values.types.at(name).common));
      field.set_traits(values.types.at(name).traits);
    }
  }

  // Throws kInput if the call leaves a column that no type holds. One that was so already may be mended a
  // part at a time.
  void check_types(const CatalogView& view, const RunTable& table) const {
    AddedTypes before, after, own;
    std::set<uint32_t> changed;
    for (const Run& run : runs_) {
      if (run.changes_nothing) continue;
      changed.insert(run.number);
      join_types(own, run.own_types);
      join_types(after, recorded_types(run.version).value());
    }
    for (const RunTable::Entry& entry : table.closed) {
      const AddedTypes types = known_types(view, entry.id).value_or(AddedTypes());
      join_types(before, types);
      if (!changed.contains(entry.id.run)) join_types(after, types);
    }
    for (const auto& [name, given] : own) {
      const AddedType& type = after.at(name);
      const auto was = before.find(name);
      const bool is_no_worse = was != before.end() && !was->second.holds_all() && type.holds(given.traits);
      if (!type.holds_all() && !is_no_worse) fail_no_type(name, type);
    }
  }

  // Whether the parts' numbers mean the call's events.
  bool still_hold(const Run& run, std::span<const Part> parts) {
    std::set<uint64_t> writes;
    for (const Part& part : parts)
      writes.insert(
          added_to(context_.histories, context_.catalog.view(), of_name_.dataset, part, run.number));
    writes.erase(run.part.of_write);
    const auto agree = [&](const Numberings& numberings) {
      return std::ranges::includes(numberings.alike(run.part.of_write), writes);
    };
    if (writes.empty() || agree({context_.histories, context_.catalog.view(), of_name_.dataset, run.number}))
      return true;
    return agree(checked_numberings(context_, of_name_.dataset, run.number, [this] { step(); }));
  }

  std::vector<Part> lost_among(std::vector<Part> parts) const {
    std::erase_if(parts, [&](const Part& part) { return !is_lost(context_.catalog.view(), part); });
    return parts;
  }

  std::vector<Part> readable_among(std::vector<Part> parts) const {
    std::erase_if(parts, [&](const Part& part) { return is_lost(context_.catalog.view(), part); });
    return parts;
  }

  std::optional<uint64_t> not_given(const Run& run, const std::vector<Part>& earlier,
                                    std::span<const Part> later) {
    return left_out(readable_among(earlier), later, *of_.timeline, *of_runs_.at(run.number), reads_.cache,
                    [this] { step(); });
  }

  // A number in parts of another numbering that the run does not have now.
  std::optional<uint64_t> gone_number(const Run& run, const std::vector<Part>& parts) {
    for (const Part& part : readable_among(parts)) {
      if (still_hold(run, {&part, 1})) continue;
      if (const auto gone =
              stray_event(part, *of_.timeline, *of_runs_.at(run.number), reads_.cache, [this] { step(); }))
        return gone;
    }
    return std::nullopt;
  }

  // That a call needs to take the place of these. Of a lost part's events only the count and range are known.
  uint64_t least_rows(const Run& run, const Values& saved) const {
    return lost_among(saved.parts).empty() ? 0
                                           : std::min<uint64_t>(saved.events, of_runs_.at(run.number)->rows);
  }

  bool may_replace(const Run& run, const Values& saved) const {
    const auto is_given = [&](const std::string& name) { return run.part.find(name) != nullptr; };
    return replaces_ && std::ranges::all_of(names_in(saved.parts), is_given) &&
           run.part.rows >= least_rows(run, saved);
  }

  // Whether the `saved` values hold for the call's events, and it does not make up for any that are lost.
  bool can_merge(const Run& run, const Values& saved) {
    if (saved.parts.back().is_pending() || !still_hold(run, saved.parts)) return false;
    const auto is_spanned = [&](const Part& part) {
      return run.part.rows == of_runs_.at(run.number)->rows ||
             (run.part.segments.front().min_event <= part.segments.front().min_event &&
              part.segments.back().max_event <= run.part.segments.back().max_event);
    };
    const std::vector<Part> lost = lost_among(saved.parts);
    return lost.empty() || !may_replace(run, saved) || !std::ranges::all_of(lost, is_spanned) ||
           not_given(run, saved.parts, {&run.part, 1}).has_value();
  }

  // The `saved` values go once this call and those that it continues have given them all again. Until then
  // they stay beside those.
  Values given_again(Run& run, Values saved) {
    auto begun = saved.parts.end();
    const auto is_continued = [&](const Part& part) {
      return part.is_pending() && still_hold(run, {&part, 1});
    };
    while (begun != saved.parts.begin() && is_continued(begun[-1])) --begun;
    if (begun == saved.parts.end() && !may_replace(run, saved)) fail_partial(run, least_rows(run, saved));
    const uint64_t shared =
        shared_events(run.part, readable_among(saved.parts), reads_.cache, [this] { step(); });
    const std::vector continued(begun, saved.parts.end());
    saved.parts.erase(begun, saved.parts.end());

    Values fresh = merged(run, {continued});
    run.changes_nothing = run.changes_nothing && has_cells_of(run.part, continued);
    fresh.events = events_in(fresh.parts);
    if (fresh.events < of_runs_.at(run.number)->rows) run.awaits = gone_number(run, saved.parts);
    run.awaits_all = run.awaits.has_value();
    if (!run.awaits) run.awaits = not_given(run, saved.parts, fresh.parts);
    if (!run.awaits) {
      run.changes_nothing = false;
      return fresh;
    }
    if (saved.types.empty()) saved.types = find_types(saved.parts);
    join_types(saved.types, fresh.types);
    saved.parts.append_range(fresh.parts);
    saved.events = least_rows(run, saved) > 0 ? std::max(saved.events, run.part.rows)
                                              : saved.events + run.part.rows - shared;
    return saved;
  }

  // Whether `parts` have a value or a null wherever `part` has.
  bool has_cells_of(const Part& part, std::vector<Part> parts) {
    std::erase_if(parts, [&](const Part& other) {
      return std::ranges::any_of(part.columns, [&](const Field& field) { return !other.find(field.name); });
    });
    return shared_events(part, parts, reads_.cache, [this] { step(); }) == part.rows;
  }

  uint64_t events_in(std::span<const Part> parts) {
    uint64_t events = 0;
    for (; !parts.empty(); parts = parts.subspan(1))
      events += parts[0].rows - shared_events(parts[0], parts.subspan(1), reads_.cache, [this] { step(); });
    return events;
  }

  [[noreturn]] void fail_partial(const Run& run, uint64_t rows) const {
    fail(Fault::kInput,
         "'{0}' has values for another version of run {1}, and its events may have been renumbered since, so "
         "none of those can stay. "
         "Give all of the run's columns {2}, and say 'replace' (--replace). Or first drop them: `corrow "
         "delete {1} --dataset {0} --yes`",
         dataset_, run.number,
         rows == 0 ? "again" : std::format("for {} events, since some are written off", rows));
  }

  std::vector<std::string> notes() const {
    auto runs = runs_ | std::views::filter([](const Run& run) { return run.awaits.has_value(); });
    if (runs.empty()) return {};
    const auto others = std::ranges::distance(runs) - 1;
    return {std::format(
        "Run {}{} may have been renumbered, and '{}' has older values there, as for event {}. Both are kept, "
        "but the new ones can't be searched until {}, if only as a null. To drop the older ones instead, "
        "delete the friend's run, and repeat this call.",
        runs.front().number, others > 0 ? std::format(" and {} more", others) : "", dataset_,
        *runs.front().awaits,
        runs.front().awaits_all ? "every event of the run is given, since none has that number now"
                                : "each older one is given again")};
  }

  void record(Staging& staging) {
    std::vector<Staging::Run> all;
    for (Run& run : runs_) {
      all.push_back({run.number, &run.version, run.part.segments});
      run.is_recorded = true;
    }
    staging.record(all, [](Transaction&) {});
  }

  // Brings as many records up to date as a commit takes. If that is all, it publishes, unless a run has
  // changed again.
  void commit(const Staging& staging) {
    const AgreedTime time(context_.options);
    std::vector<Run*> written;
    context_.catalog.transact([&](Transaction& transaction) {
      written.clear();
      if (is_done(transaction, receipt_)) return;
      const auto table = context_.tables.latest(transaction, dataset_);
      check_dataset(transaction.unguarded(), *table);
      if (std::ranges::any_of(runs_,
                              [&](const Run& run) { return run.follows != write_of(*table, run.number); }))
        return;
      check_types(transaction.unguarded(), *table);
      if (const auto expiry = transaction.get<pb::Expiry>(key::expiry(of_name_.dataset));
          expiry && has_expired(*expiry, of_.id.revision))
        fail_expired(of_name_.dataset, of_.id.text());
      std::vector<pb::Change::Run> changes;
      std::set<uint32_t> unchanged;
      staging.require_open(transaction);
      for (size_t bytes = 0; Run& run : runs_) {
        if (run.changes_nothing) {
          unchanged.insert(run.number);
          continue;
        }
        if (!run.is_recorded) {
          if (bytes >= kBytesInCommit) return;
          bytes += kBytesForKey + run.version.ByteSizeLong();
          transaction.put(key::version({staging.write(), run.number}), run.version);
          written.push_back(&run);
        }
        const RunTable::Entry* saved = table->find(run.number);
        changes.push_back(
            run_change({staging.write(), run.number}, saved ? saved->versions + 1 : 1, run.span));
      }
      staging.publish(transaction, changes);
      if (unchanged.empty()) {
        put_change(transaction, dataset_, *table, time, changes);
      } else {
        pb::Change::Repeat repeat;
        repeat.set_write(staging.write());
        repeat.set_of_revision(of_.id.revision);
        repeat.mutable_runs()->Assign(unchanged.begin(), unchanged.end());
        put_repeat(transaction, dataset_, *table, time, std::move(repeat), changes);
      }
      sign_change(transaction, dataset_, *table, author_);
      put_receipt(transaction, receipt_, staging.write());
    });
    for (Run* run : written) run->is_recorded = true;
  }

  Context& context_;
  const Caller& caller_;
  const std::string dataset_;
  const std::string receipt_;
  const pb::Author author_;
  const bool replaces_;
  const SnapshotName of_name_;
  const Snapshot of_;
  std::map<uint32_t, const Timeline::Run*> of_runs_;
  std::set<std::string> taken_names_{"time"};
  OwnCache reads_{context_};
  std::map<VersionId, AddedTypes> found_types_;  // Of versions that record none.
  std::vector<Run> runs_;
};

}  // namespace

Json add_columns(Context& context, Loads& loads, Snapshots& snapshots, const Caller& caller,
                 const Json& request, const Upload& upload) {
  expr::Derivation derivation(texts_of(request, "set"));
  derivation.keep_nulls();
  Json answer = write_or_repeat(context, request, [&](bool is_repeat) {
    std::optional<Addition> addition;
    if (!is_repeat) addition.emplace(context, snapshots, caller, request);
    return loads.store(
        caller, request, upload, is_repeat, encode_bare_segment,
        [&](Batch& batch) {
          derivation.apply(batch.table, std::move(batch.decimals), batch.timestamps);
          if (addition) addition->check_columns(batch);
          shape_for_load(batch.table);
        },
        [&](Staging& staging, const Uploaded& uploaded, ThreadPool& pool) {
          return addition
                     ? addition->publish(staging, uploaded, pool)
                     : answer_to(context, dataset_of(request), receipt_key_of(request), staging, uploaded);
        });
  });
  Json& notes = *answer.emplace("notes", Json::array()).first;
  for (std::string& note : derivation.notes()) notes.push_back(std::move(note));
  return answer;
}

}  // namespace corrow::dataset
