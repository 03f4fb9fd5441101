#include "search/looks.h"

#include <algorithm>

#include "search/scan.h"
#include "search/window.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr size_t kBatch = 8192;
constexpr int64_t kNoRow = -1;

// Calls `visit(events, spans)` for each chunk of the events in the anchors' windows, while it returns true.
template <class Visit>
void for_each_chunk(const Tuples& anchors, const Look& look, Visit visit) {
  if (anchors.size() == 0) return;
  Reader& reader = anchors[look.from.anchor].reader();
  Windows windows = Windows::of(anchors, look.from, look.to);
  for (Scan scan(reader, look.role, windows.united()); !scan.done();) {
    Reader::Scope scope(reader);
    Events events = scan.next(kWindowChunk);
    if (events.size() > 0 && !visit(events, locate(events, windows))) return;
  }
}

// An anchor's own events never count for it. Only an event at the same time can be one, so rows are seldom
// read.
class OwnEvents {
 public:
  OwnEvents(const Tuples& anchors, const Events& events) : events_(events), times_(events.times()) {
    for (Subject subject : {Subject::kEvent, Subject::kPrompt, Subject::kDelayed})
      if (anchors.has(subject)) members_.push_back({&anchors[subject], anchors[subject].times()});
  }

  bool include(size_t anchor, size_t event) const {
    return std::ranges::any_of(members_, [&](const Member& own) {
      return own.times[anchor] == times_[event] && own.events->row(anchor) == events_.row(event);
    });
  }

  // How many of the anchor's own events are among those from `first` to before `end`, which are some.
  size_t count_in(size_t anchor, size_t first, size_t end) const {
    return std::ranges::count_if(members_, [&](const Member& own) {
      auto tied = std::ranges::equal_range(times_.subspan(first, end - first), own.times[anchor]);
      if (tied.empty()) return false;
      uint64_t row = own.events->row(anchor);
      size_t after = events_.first_after(row, &tied.back() + 1 - times_.data());
      return after > first && events_.row(after - 1) == row;
    });
  }

 private:
  struct Member {
    const Events* events;
    std::span<const Nanos> times;
  };

  const Events& events_;
  std::span<const Nanos> times_;
  std::vector<Member> members_;
};

// Calls `visit(anchor, event)` for each match in `spans`.
template <class Visit>
void for_each_match(const Tuples& anchors, const Events& events, const Spans& spans, const Look& look,
                    Visit visit) {
  OwnEvents own(anchors, events);
  for (Matcher matcher(anchors, events, spans, look.condition); !matcher.done();) {
    Matches matches = matcher.next(kBatch);
    for (size_t i = 0; i < matches.size(); ++i)
      if (!own.include(matches.anchors[i], matches.events[i])) visit(matches.anchors[i], matches.events[i]);
  }
}

// An anchor is matched once its score reaches this. An event that may be its partner scores 1.
constexpr uint8_t kMatched = 2;

// Each span is tried in rounds of growing length, since one or two events settle it.
void score_matches(const Tuples& anchors, const Events& events, Spans left, const Look& look,
                   std::vector<uint8_t>& scores) {
  const std::span<const Nanos> anchor_times = anchors[look.from.anchor].times();
  const std::span<const Nanos> times = events.times();
  auto score = [&](size_t anchor, size_t event) {
    const bool may_be_partner = look.partner &&
                                shifted(anchor_times[anchor], look.partner->low) <= times[event] &&
                                times[event] <= shifted(anchor_times[anchor], look.partner->high);
    scores[anchor] = may_be_partner && scores[anchor] == 0 ? 1 : kMatched;
  };
  if (!look.condition.program) {
    const OwnEvents own(anchors, events);
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor)
      for (size_t event = left.first[anchor]; event < left.end[anchor] && scores[anchor] < kMatched; ++event)
        if (!own.include(anchor, event)) score(anchor, event);
    return;
  }
  for (uint32_t length = 16;; length *= 4) {
    Spans round = left;
    for (size_t anchor = 0; anchor < anchors.size(); ++anchor) {
      left.first[anchor] += scores[anchor] == kMatched ? 0 : std::min<size_t>(length, left.length(anchor));
      round.end[anchor] = left.first[anchor];
    }
    if (round.total(anchors.size()) == 0) return;
    for_each_match(anchors, events, round, look, score);
  }
}

// What one chunk holds for each anchor: how many matches, and the first or last of them.
struct ChunkMatches {
  std::vector<uint32_t> count;
  Indices pick;
};

ChunkMatches count_matches(const Tuples& pairs, const Events& events, const Spans& spans, const Look& look,
                           bool last) {
  ChunkMatches found{std::vector<uint32_t>(pairs.size()), Indices(pairs.size())};
  if (look.condition.program) {
    for_each_match(pairs, events, spans, look, [&](uint32_t pair, uint32_t event) {
      if (found.count[pair]++ == 0 || last) found.pick[pair] = event;
    });
    return found;
  }
  OwnEvents own(pairs, events);
  for (size_t pair = 0; pair < pairs.size(); ++pair) {
    size_t length = spans.length(pair);
    if (length > 0) found.count[pair] = length - own.count_in(pair, spans.first[pair], spans.end[pair]);
    if (found.count[pair] == 0) continue;
    uint32_t& pick = found.pick[pair] = last ? spans.end[pair] - 1 : spans.first[pair];
    while (own.include(pair, pick)) pick += last ? -1 : 1;
  }
  return found;
}

// Sets the outputs of the pairs in `picks` from their picked events.
void write_outputs(const Tuples& pairs, const Events& events, const Matches& picks, const NearPlan& near,
                   std::span<Column> outputs) {
  if (picks.size() == 0) return;
  Tuples picked = joined(pairs, events, picks, Subject::kEvent);
  for (size_t k = 0; k < near.outputs.size(); ++k) {
    Column values = near.outputs[k].evaluate(picked.bind(near.outputs[k]), picked.size());
    visit_type(outputs[k].field.type, [&]<class T>(T) {
      for (size_t i = 0; i < picks.size(); ++i)
        outputs[k].values<T>()[picks.anchors[i]] = values.values<T>()[i];
    });
    for (uint32_t pair : picks.anchors) outputs[k].valid[pair] = 1;
  }
}

// `columns` are the near's count and outputs.
void compute_near(const Tuples& pairs, const NearPlan& near, std::span<Column> columns) {
  std::span<int64_t> counts = columns.front().values<int64_t>();
  std::span<Column> outputs = columns.subspan(1);
  for (Column& output : outputs) output.valid.assign(pairs.size(), '\0');
  std::vector<int64_t> picked_rows(pairs.size(), kNoRow);
  for (const Look& look : near.looks) {
    for_each_chunk(pairs, look, [&](const Events& events, const Spans& spans) {
      ChunkMatches found = count_matches(pairs, events, spans, look, near.pick_last);
      Matches better;
      for (uint32_t pair = 0; pair < pairs.size(); ++pair) {
        if (found.count[pair] == 0) continue;
        counts[pair] += found.count[pair];
        auto row = static_cast<int64_t>(events.row(found.pick[pair]));
        if (picked_rows[pair] != kNoRow && (row > picked_rows[pair]) != near.pick_last) continue;
        picked_rows[pair] = row;
        better.anchors.push_back(pair);
        better.events.push_back(found.pick[pair]);
      }
      write_outputs(pairs, events, better, near, outputs);
      return true;
    });
  }
  if (!near.overlap) return;
  for_each_chunk(pairs, *near.overlap, [&](const Events& events, const Spans& spans) {
    std::ranges::transform(counts, count_matches(pairs, events, spans, *near.overlap, false).count,
                           counts.begin(), std::minus());
    return true;
  });
}

}  // namespace

Indices matched_anchors(const Tuples& anchors, const Look& look) {
  std::vector<uint8_t> scores(anchors.size());
  for_each_chunk(anchors, look, [&](const Events& events, Spans spans) {
    score_matches(anchors, events, std::move(spans), look, scores);
    return std::ranges::min(scores) < kMatched;
  });
  return indices_where(scores.size(), [&](uint32_t anchor) { return scores[anchor] == kMatched; });
}

Indices class_members(const Tuples& events, const ClassPlan& plan) {
  Indices candidates = events.select(plan.events);
  Indices members = matched_anchors(events.take(candidates), plan.look);
  for (uint32_t& member : members) member = candidates[member];
  return members;
}

Table near_columns(const Tuples& pairs, const Plan& plan) {
  Table table = Table::zeros(plan.near_schema, pairs.size());
  std::span<Column> columns = table.columns;
  for (const NearPlan& near : plan.near) {
    compute_near(pairs, near, columns.first(1 + near.outputs.size()));
    columns = columns.subspan(1 + near.outputs.size());
  }
  return table;
}

}  // namespace corrow
