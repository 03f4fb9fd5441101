#include "recovery/late_copy.h"

#include <algorithm>
#include <ranges>

#include "base/mix.h"
#include "recovery/batch_checks.h"
#include "recovery/run_states.h"
#include "snapshots/bulk_read.h"
#include "snapshots/events.h"
#include "writing/digest.h"
#include "writing/notes.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// So that a copy's record fits in a commit. The next copy takes what is left.
constexpr size_t kMostStretches = 1000;

Interval rows_of(const pb::Segment& segment) {
  const auto first = static_cast<int64_t>(segment.first_row());
  return {first, first + segment.rows()};
}

Interval time_of_step(const FoundBatch* batch) { return from_record(batch->label.step()); }

TimeSet set_of(const google::protobuf::RepeatedPtrField<pb::Interval>& records) {
  return united({std::from_range,
                 records | std::views::transform([](const pb::Interval& on) { return from_record(on); })});
}

TimeSet below(const TimeSet& set, int64_t end) { return common_times(set, TimeSet{{INT64_MIN, end}}); }

bool is_whole(const LateReading& reading, const FoundBatch& batch) {
  return std::ranges::all_of(batch.segments | std::views::values, [&](const SegmentInfo& segment) {
    return reading.catalog.is_whole(to_record(segment, 0));
  });
}

// Whether a recovery gave `saved` one of the era's own tries to follow `state`. Any later batch has brought
// an appender that is neither the era's nor made up.
bool has_chosen_after(const pb::Version& saved, const pb::Version& state, const RunEvidence& run) {
  const auto is_later = [&](const pb::Version::Appender& appender) {
    const auto process = [](const FoundBatch& batch) { return batch.label.process(); };
    return (appender.has_after() ? std::optional(appender.after()) : std::nullopt) == watermark_of(state) &&
           appender.stands_for().empty() &&
           !std::ranges::contains(run.batches | std::views::values, appender.process(), process);
  };
  return watermark_of(saved) > watermark_of(state) && leads_to(state, saved) &&
         std::ranges::none_of(saved.live().appenders(), is_later);
}

// A try that was acknowledged has all its copies, and a memo or note that confirms it.
void rule_out_unacknowledged(const LateReading& reading, RunEvidence& run, std::span<const RunState> saved,
                             bool was_left_live) {
  const pb::Version& furthest = *run.furthest();
  const bool has_chosen = std::ranges::any_of(
      saved, [&](const RunState& each) { return has_chosen_after(each.version, furthest, run); });
  for (FoundBatch& batch : run.batches | std::views::values) {
    if (batch.label.step().end() > watermark_of(furthest))
      batch.whole &= was_left_live && (reading.lacks_many || (!batch.lacks_copies && !has_chosen));
  }
}

// Those whose records are on the disks too.
TimeSet whole_rows(const LateReading& reading, const pb::Segment& segment) {
  if (reading.catalog.is_whole(segment)) return {rows_of(segment)};
  const SegmentInfo stored = from_record(segment);
  TimeSet whole;
  if (!reading.catalog.is_usable(object_of(stored))) return whole;
  ObjectReader& reader = reading.context.reader;
  for (auto [row, end] = rows_of(segment); row < end;) {
    Table rows = read_rows_in_bulk(reader, stored, row - segment.first_row(),
                                   std::min<int64_t>(rows_to_read(reader, stored), end - row));
    std::map<ObjectId, bool> usable;
    for (const Address& address : addresses_of(rows)) {
      const auto [pack, is_new] = usable.try_emplace({address.volume, address.object});
      if (is_new) pack->second = address.volume == 0 || reading.catalog.is_usable(pack->first);
      if (pack->second) extend(whole, {row, row + 1});
      ++row;
    }
  }
  return whole;
}

}  // namespace

LateCopy::LateCopy(const LateReading& reading, VersionId id, RunEvidence run, std::span<const RunState> saved,
                   std::optional<Nanos> closed_until)
    : reading_(reading), id_(id) {
  rule_out_unacknowledged(reading, run, saved, closed_until.has_value());
  std::erase_if(run.states, std::mem_fn(&pb::Version::freed));
  if (run.furthest() == nullptr) return;
  furthest_ = *run.furthest();
  for (const pb::Version* state : run.committed()) {
    const auto has_it = [&](const RunState& each) { return each.id == id && leads_to(*state, each.version); };
    if (leads_to(*state, furthest_))
      states_.push_back(*state);
    else
      is_all_ &= std::ranges::any_of(saved, has_it);
  }
  segments_ = reading.evidence.segments_for(id, furthest_);
  Tries tries = sort_tries(furthest_, run, closed_until.value_or(kNoWatermark));
  for (const RunState& after : tries.committed | std::views::values) {
    states_.push_back(after.version);
    segments_.append_range(after.segments);
  }
  const BatchChecks checks(reading.context, reading.findings, reading.catalog);
  const LastBatches last = find_last_batches(furthest_, run, closed_until.value_or(kNoWatermark),
                                             std::bind_front(&BatchChecks::holds, &checks));
  if (const auto own = std::ranges::find(saved, id, &RunState::id); own != saved.end())
    held_tries_ = tries_stood_for(own->version, run);
  find_held(saved, tries, last);

  const RowSet missing = take_committed_rows();
  is_all_ &= missing.empty();

  const Nanos end = watermark_of(furthest_).value_or(kNoWatermark);
  if (!reading.lacks_many) {
    // Then no batch beyond a missing one was acknowledged, or a memo would show it.
    std::erase_if(tries.possible, [&](const FoundBatch* batch) { return time_of_step(batch).end > end; });
    for (const LastBatches::Entry& entry : last.batches) {
      if (time_of_step(entry.batch).end > since_ &&
          (!is_whole(reading, *entry.batch) || was_refused(*entry.batch, last)))
        break;
      tries.possible.push_back(entry.batch);
    }
  }
  TimeSet open = times_around(missing);
  extend(open, {end, INT64_MAX});
  open = times_without(times_without(open, held_times_), times_);
  std::erase_if(tries.possible, [&](const FoundBatch* batch) {
    return common_times(open, TimeSet{time_of_step(batch)}).empty() || !is_whole(reading, *batch) ||
           was_refused(*batch, last);
  });
  take_tries(std::move(tries.possible));
}

void LateCopy::find_held(std::span<const RunState> saved, const Tries& tries, const LastBatches& last) {
  std::vector<Nanos> shared(saved.size(), kNoWatermark);
  const auto compare = [&](const pb::Version& state) {
    for (auto [each, until] : std::views::zip(saved, shared))
      until = std::max(until, shared_until(state, each.version));
  };
  std::ranges::for_each(states_, compare);
  RunState beyond{id_, furthest_};
  std::optional<uint64_t> stand_in;
  for (const LastBatches::Entry& entry : last.batches) {
    if (!stand_in && !entry.is_certain(reading_.findings)) stand_in = random_id();
    entry.add_to(beyond, stand_in);
    compare(beyond.version);
  }

  for (const auto& [each, until] : std::views::zip(saved, shared)) {
    if (each.id != id_) continue;
    since_ = until;
    std::ranges::copy_if(each.segments, std::back_inserter(segments_),
                         [&](const pb::Segment& segment) { return segment.last_time() < until; });
  }
  std::ranges::stable_sort(segments_, {}, &pb::Segment::first_row);
  held_rows_ = {{0, rows_before(since_)}};
  held_times_ = {{INT64_MIN, since_}};
  for (const auto& [each, until] : std::views::zip(saved, shared)) {
    const pb::Version::Copied& copied = each.version.copied();
    if (copied.write() != id_.write) continue;
    held_rows_.append_range(below(set_of(copied.rows()), rows_before(until)));
    held_times_.append_range(below(set_of(copied.times()), until));
    held_tries_.insert_range(copied.tries());
  }
  for (const auto& [batch, after] : tries.committed) {
    if (!held_tries_.contains(batch->label.id())) continue;
    held_rows_.append_range(after.segments | std::views::transform(rows_of));
    held_times_.emplace_back(batch->label.has_follows() ? batch->label.follows() : INT64_MIN,
                             time_of_step(batch).end);
  }
  held_rows_ = united(std::move(held_rows_));
  held_times_ = united(std::move(held_times_));
}

// Fewer, if the rows around that time are missing.
int64_t LateCopy::rows_before(Nanos time) const {
  if (watermark_of(furthest_) <= time) return static_cast<int64_t>(furthest_.rows());
  int64_t rows = 0;
  for (const pb::Version& state : states_) {
    if (watermark_of(state) <= time) rows = std::max(rows, static_cast<int64_t>(state.rows()));
    if (watermark_of(state) == time) return rows;
  }
  for (const pb::Segment& segment : segments_) {
    const auto [first, end] = rows_of(segment);
    const ObjectId object = object_of(from_record(segment));
    if (segment.last_time() < time) {
      rows = std::max(rows, end);
    } else if (segment.first_time() < time && reading_.catalog.is_usable(object)) {
      reading_.catalog.adopt({object});
      return *std::ranges::partition_point(std::views::iota(first, end),
                                           [&](int64_t row) { return time_of(segment, row) < time; });
    }
  }
  return rows;
}

Nanos LateCopy::time_of(const pb::Segment& segment, int64_t row) const {
  const auto [first, end] = rows_of(segment);
  if (row == first) return segment.first_time();
  if (row == end - 1) return segment.last_time();
  return times_of(read_rows_in_bulk(reading_.context.reader, from_record(segment), row - first, 1))[0];
}

// From the last state before each stretch to the first after it.
TimeSet LateCopy::times_around(const RowSet& rows) const {
  std::set<std::pair<int64_t, Nanos>> marks{{0, kNoWatermark}};
  for (const pb::Version& state : states_)
    marks.emplace(state.rows(), watermark_of(state).value_or(kNoWatermark));
  TimeSet times;
  for (const auto [first, end] : rows) {
    extend(times, {std::prev(marks.upper_bound({first, INT64_MAX}))->second,
                   marks.lower_bound({end, INT64_MIN})->second});
  }
  return times;
}

// Returns those that neither the catalog nor the disks have.
LateCopy::RowSet LateCopy::take_committed_rows() {
  const RowSet wanted = times_without(RowSet{{0, static_cast<int64_t>(furthest_.rows())}}, held_rows_);
  RowSet missing = wanted;
  std::map<Interval, const pb::Segment*> found;
  for (const pb::Segment& segment : segments_) {
    if (common_times(missing, RowSet{rows_of(segment)}).empty()) continue;
    const RowSet whole = common_times(missing, whole_rows(reading_, segment));
    for (const Interval rows : whole) found[rows] = &segment;
    missing = times_without(missing, whole);
  }
  for (const auto& [rows, segment] : found) {
    if (rows_.empty() || rows_.back().end < rows.start) {
      if (rows_.size() == kMostStretches) break;
      times_.emplace_back(time_of(*segment, rows.start));
    }
    extend(rows_, rows);
    times_.back().end = time_of(*segment, rows.end - 1) + 1;
    parts_.emplace(times_.back().start,
                   Part(from_record(*segment), rows.start - segment->first_row(), rows.end - rows.start));
  }
  const TimeSet left_out = times_around(times_without(wanted, rows_));
  times_.append_range(
      times_without(times_without(TimeSet{from_record(furthest_.live().span())}, left_out), held_times_));
  times_ = united(std::move(times_));
  return missing;
}

// For repeating the number of a committed event. With many machines lacking, any of the last batches may be a
// failed try, even if the run has taken it.
bool LateCopy::was_refused(const FoundBatch& batch, const LastBatches& last) const {
  const Nanos sure_until = reading_.lacks_many ? watermark_of(furthest_).value_or(kNoWatermark) : INT64_MAX;
  RunState before{.segments = segments_};
  for (const LastBatches::Entry& entry : last.batches) {
    for (const SegmentInfo& segment : entry.batch->segments | std::views::values)
      before.segments.push_back(to_record(segment, 0));
  }
  std::erase_if(before.segments, [&](const pb::Segment& segment) {
    return segment.last_time() >= std::min(sure_until, time_of_step(&batch).start) ||
           !reading_.catalog.is_usable(object_of(from_record(segment)));
  });
  return !BatchChecks(reading_.context, reading_.findings, reading_.catalog).has_new_numbers(before, batch);
}

// One that does not go with the rest is left for the next copy, since it may be the acknowledged one.
void LateCopy::take_tries(std::vector<const FoundBatch*> tries) {
  const BatchChecks checks(reading_.context, reading_.findings, reading_.catalog);
  const auto is_held = [&](const FoundBatch* batch) { return held_tries_.contains(batch->label.id()); };
  std::vector kept(std::from_range, tries | std::views::filter(is_held));
  std::erase_if(tries, is_held);
  std::ranges::stable_sort(tries, std::greater(), [](const auto* batch) { return time_of_step(batch).end; });
  TimeSet taken = times_;
  for (const FoundBatch* batch : tries) {
    const Interval step = time_of_step(batch);
    const auto holds_it = [&](const FoundBatch* other) {
      return time_of_step(other).end >= step.end && checks.holds(*other, *batch);
    };
    if (tries_.size() == kMostStretches) break;
    if (!common_times(taken, TimeSet{step}).empty() || std::ranges::any_of(kept, holds_it)) continue;
    const std::vector others(std::from_range,
                             parts_ | std::views::values | std::views::transform(&Part::segment));
    if (!checks.goes_with(others, *batch)) continue;
    kept.push_back(batch);
    tries_[batch->label.id()] = step;
    taken.insert(std::ranges::upper_bound(taken, step), step);
    for (const SegmentInfo& segment : batch->segments | std::views::values)
      parts_.emplace(step.start, Part(segment, 0, segment.rows));
  }
}

// A segment that two runs shared would be deleted when one of them merges it.
void LateCopy::copy_rows(RunState& run) const {
  Context& context = reading_.context;
  Table held;
  const auto store = [&] {
    reading_.catalog.adopt_records(run.id, addresses_of(held));
    reading_.catalog.report("copying the batches that have turned up");
    set_schema(run.version, held.schema());
    run.version.set_fields_digest(run.version.fields_digest() + fields_digest(held));
    run.version.set_raw_digest(run.version.raw_digest() + raw_digest(held));
    run.version.set_raw_bytes(run.version.raw_bytes() + named_raw_bytes(held));
    for (EncodedSegment& encoded :
         encode_segments(context, held, full_segment_rows(context, held.schema()))) {
      label_segment(context, encoded, {}, 0);
      std::vector<SegmentInfo> stored;
      write_and_commit(
          context, [&] { return objects_of(stored = write_segments(context, {&encoded, 1})); },
          [](Transaction&) { return true; });
      run.segments.push_back(to_record(stored.front(), run.version.rows()));
      run.version.set_rows(run.version.rows() + stored.front().rows);
    }
    held = {};
  };
  for (const Part& part : parts_ | std::views::values) {
    const uint64_t most = rows_to_read(context.reader, part.segment);
    for (uint64_t row = 0; row < part.rows; row += most) {
      append_to(held, read_rows_in_bulk(context.reader, part.segment, part.first + row,
                                        std::min(most, part.rows - row)));
      if (held.rows >= full_segment_rows(context, held.schema())) store();
    }
  }
  if (held.rows > 0) store();
}

pb::Change::Run LateCopy::entry() const {
  uint64_t digest = mix(id_.write + furthest_.tries_digest());
  TimeSet all = times_;
  for (const auto& [id, step] : tries_) {
    digest = mix(digest + id);
    all.push_back(step);
  }
  all = united(std::move(all));
  // It ends no sooner than the state whose appenders it has.
  const Interval span{all.front().start,
                      std::max(all.back().end, watermark_of(furthest_).value_or(kNoWatermark))};
  all.append_range(rows_);
  for (const Interval each : all) digest = mix(mix(digest + each.start) + each.end);
  return run_change({digest, id_.run}, 1, span);
}

RunState LateCopy::make() const {
  RunState run{id_of(entry())};
  copy_rows(run);
  pb::Version& version = run.version;
  version.set_declared(true);

  std::vector<Interval> recorded;
  for (const pb::Version& state : states_) recorded.append_range(set_of(state.recorded()));
  for (auto [at, end] = reading_.evidence.noted.equal_range(id_); at != end; ++at) {
    if (same_history(at->second.version, furthest_))
      recorded.append_range(set_of(at->second.version.recorded()));
  }
  recorded = common_times(united(std::move(recorded)), times_);
  recorded.append_range(tries_ | std::views::values);
  for (const Interval on : united(std::move(recorded))) *version.add_recorded() = to_record(on);

  // By these a later reading knows what is kept.
  version.set_tries_digest(furthest_.tries_digest());
  *version.mutable_live() = furthest_.live();
  *version.mutable_live()->mutable_span() = entry().span();
  pb::Version::Copied& copied = *version.mutable_copied();
  for (const Interval rows : rows_) *copied.add_rows() = to_record(rows);
  for (const Interval times : times_) *copied.add_times() = to_record(times);
  for (const uint64_t id : tries_ | std::views::keys) copied.add_tries(id);
  copied.set_write(id_.write);
  return run;
}

}  // namespace corrow::dataset
