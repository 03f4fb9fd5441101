#include "search/live_time/first_pairs.h"

#include <algorithm>

#include "search/exact/look_steps.h"
#include "search/exact/near.h"
#include "search/exact/pairs.h"

namespace corrow {
namespace {

using expr::Subject;

// The first pair is often near, so the search takes few rows at first.
constexpr uint64_t kFirstRows = 64;
constexpr uint64_t kGrowth = 8;

SearchRequest request_for(const Plan& outer, SearchSpec search, const std::optional<FirstPairs::Tag>& tag) {
  search.vetoes.clear();
  search.sure_vetoes.clear();
  search.runs.reset();
  search.times.reset();
  search.gap_margin = 0;
  search.scope_of.reset();
  if (const auto near = std::exchange(search.every_third, {}))
    search.near[*near].pick = NearSpec::Pick::kFirst;
  if (tag) {
    search.near.push_back({.look = tag->look});
    search.near.back().look.name = "#tag";
  }
  // The outer plan checks the events.
  search.tables.clear();
  return {.search = std::move(search),
          .skims = outer.request.skims,
          .needs = Needs{.reach = outer.needs.reach},
          .level = outer.request.level};
}

// Joins each pair with the first event that each look sees, one after the other. Empty if one sees none.
std::vector<Witnesses::Record> records_with(const Tuples& pairs, std::span<const Look* const> looks,
                                            const Witnesses& witnesses) {
  if (looks.empty()) return witnesses.records_of(pairs);
  const Look& look = *looks.front();
  // A class looks from its one event, and may well see a member of the pair.
  const Tuples anchors = pairs.has(Subject::kEvent)
                             ? Tuples(Subject::kEvent, pairs[Subject::kEvent].part(0, pairs.size()))
                             : pairs.take(all_below(pairs.size()));
  std::vector<Witnesses::Record> records(pairs.size());
  for_each_chunk(anchors, look, [&](const Events& events, const Spans& spans) {
    for_each_batch(anchors, events, spans, look, OwnEvents(anchors, events), [&](const Matches& matches) {
      const Matches firsts = matches.take(indices_where(matches.size(), [&](uint32_t match) {
        return records[matches.anchors[match]].empty() &&
               (match == 0 || matches.anchors[match - 1] != matches.anchors[match]);
      }));
      if (firsts.size() == 0) return;
      std::vector found =
          records_with(joined(pairs, events, firsts, look.condition.visitor), looks.subspan(1), witnesses);
      for (auto [pair, record] : std::views::zip(firsts.anchors, found)) records[pair] = std::move(record);
    });
    return std::ranges::any_of(records, &Witnesses::Record::empty);
  });
  return records;
}

class Earliest : public Output {
 public:
  Earliest(size_t most, const Witnesses& witnesses, std::span<const Look* const> looks)
      : most_(most), witnesses_(witnesses), looks_(looks) {}

  bool has_enough() const override { return by_prompt_.size() == most_; }

  // Each batch is in order, and so are a prompt's pairs. But a convoy may go back to an earlier prompt.
  void add(const Tuples& pairs, Page& /*page*/) const override {
    const Events& prompts = pairs[Subject::kPrompt];
    Indices fresh;
    for (uint32_t pair = 0; pair < pairs.size() && fresh.size() < most_; ++pair) {
      if (has_enough() && prompts.row(pair) >= by_prompt_.rbegin()->first) break;
      if ((pair == 0 || prompts.row(pair) != prompts.row(pair - 1)) &&
          !by_prompt_.contains(prompts.row(pair)))
        fresh.push_back(pair);
    }
    if (fresh.empty()) return;
    std::vector records = records_of(pairs.take(fresh));
    for (auto [pair, record] : std::views::zip(fresh, records))
      if (!record.empty()) by_prompt_[prompts.row(pair)] = std::move(record);
    while (by_prompt_.size() > most_) by_prompt_.erase(std::prev(by_prompt_.end()));
  }

  std::vector<Witnesses::Record> records() const {
    return {std::from_range, by_prompt_ | std::views::values};
  }

 private:
  std::vector<Witnesses::Record> records_of(Tuples pairs) const {
    const Plan& plan = pairs[Subject::kPrompt].reader().plan();
    if (looks_.empty())
      pairs.near = near_columns(pairs, plan);
    else if (plan.near.back().place == Subject::kDelayed)
      pairs = pairs.in_delayed_place();
    return records_with(pairs, looks_, witnesses_);
  }

  const size_t most_;
  const Witnesses& witnesses_;
  const std::span<const Look* const> looks_;
  mutable std::map<uint64_t, Witnesses::Record> by_prompt_;
};

// The snapshot's first row at that time or later.
uint64_t row_at(Nanos time, Reader& reader) {
  const Timeline& timeline = *reader.plan().timeline;
  const auto segment = std::ranges::partition_point(
      timeline.segments, [&](const Timeline::Segment& each) { return each.stored.last_time < time; });
  if (segment == timeline.segments.end()) return timeline.rows();
  if (time <= segment->stored.first_time) return segment->first_row;
  return segment->first_row + std::min(reader.rows_before(*segment, time), segment->rows);
}

}  // namespace

FirstPairs::FirstPairs(const Plan& outer, SearchSpec search, const std::optional<Tag>& tag)
    : plan_(request_for(outer, std::move(search), tag), outer.timeline, outer.columns.variant_runs()) {
  if (!tag) return;
  looks_.push_back(&plan_.near.back().looks.front());
  if (tag->inner_class) looks_.push_back(&plan_.classes[*tag->inner_class].look);
}

std::vector<Witnesses::Record> FirstPairs::find(const TimeSet& times, size_t most, const Witnesses& witnesses,
                                                Reader& reader) const {
  const Earliest output(most, witnesses, looks_);
  const PageLimits unlimited{SIZE_MAX, Clock::time_point::max()};
  uint64_t rows = kFirstRows;
  for (const auto& [start, end] : times) {
    const uint64_t last = row_at(end, reader);
    for (Cursor from{row_at(start, reader)}; from.prompt < last; rows = std::min(rows * kGrowth, last)) {
      const Timeline::Segment& segment = reader.segment_at(from.prompt);
      const Slice slice{from, std::min({from.prompt + rows, last, segment.first_row + segment.rows})};
      from = find_pairs(slice, unlimited, reader, output).resume.value_or(Cursor{slice.end});
      if (output.has_enough()) return output.records();
    }
  }
  return output.records();
}

}  // namespace corrow
