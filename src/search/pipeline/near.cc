#include "search/pipeline/near.h"

#include <algorithm>
#include <ranges>

#include "search/outputs/exact_sums.h"
#include "search/pipeline/looks.h"
#include "search/pipeline/nearest.h"

namespace corrow {
namespace {

using expr::Subject;
using Pick = NearSpec::Pick;

// Running sums pay where each event is in this many spans, and a tree where it is in this many.
constexpr uint64_t kSpansForRunningSums = 2;
constexpr uint64_t kSpansForTree = 32;
constexpr size_t kFirstRound = 8;

bool reads_only_the_event(const expr::Program& program) {
  return std::ranges::all_of(program.inputs(),
                             [](const expr::Input& input) { return input.subject == Subject::kEvent; });
}

// Of each row's event, without its order. A null is the farthest.
std::vector<Closeness> closeness_of(const Tuples& seen, const expr::Program& by) {
  if (by.type() == Type::kFloat64)
    return {std::from_range,
            seen.evaluate(by) | std::views::transform([](double far) { return Closeness::of(far, -1); })};
  std::vector<expr::Wide> values(seen.size());
  by.evaluate(seen.bind(by), values);
  std::vector<Closeness> all;
  all.reserve(values.size());
  for (const expr::Wide value : values) {
    constexpr auto kExact = static_cast<expr::Wide>(expr::kExactInFloat);
    if ((value < -kExact || value > kExact) && value != std::numeric_limits<expr::Wide>::max())
      require_level(seen[Subject::kEvent].reader().plan().request.level, kLevel9,
                    "picking the closest by integers beyond 2^53");
    all.push_back({.distance = 0, .whole = value});
  }
  return all;
}

// Works out one near for some pairs. Where a look has no condition its spans are its matches, so in a crowd
// the count, the sums and the pick all come without a visit to each match.
class NearFinder {
 public:
  // `columns` are the near's count, outputs and sums.
  NearFinder(const Tuples& pairs, const NearPlan& near, std::span<Column> columns)
      : pairs_(pairs),
        near_(near),
        counts_(columns.front().values<int64_t>()),
        outputs_(columns.subspan(1, near.outputs.size())),
        totals_(columns.last(near.sums.size())),
        sums_(near.sums.size(), ExactSums(pairs.size())),
        picked_(pairs.size()) {}

  void run() && {
    if (near_.enough == 0 && outputs_.empty() && sums_.empty()) return;
    for (Column& output : outputs_) output.valid.assign(pairs_.size(), '\0');
    for (const Look& look : near_.looks) take(look, 1);
    if (near_.overlap) take(*near_.overlap, -1);
    for (auto [total, sums] : std::views::zip(totals_, sums_))
      for (size_t pair = 0; double& value : total.values<double>()) value = sums[pair++];
  }

 private:
  struct Chunk {
    const Events& events;
    const Spans& spans;
    int sign;                      // -1 for events that were taken twice.
    std::optional<OwnEvents> own;  // If the spans are the matches.
    std::vector<Closeness> best;   // For each pair; the order is the event's index. Empty if none is wanted.

    // What is left to do match by match.
    bool to_count = false;
    bool to_pick = false;
    std::vector<size_t> to_sum;
  };

  void take(const Look& look, int sign) {
    if (outputs_.empty() && sums_.empty() && (look.condition.program || near_.enough < INT64_MAX)) {
      for (auto [total, count] : std::views::zip(counts_, count_matches(pairs_, {&look}, near_.enough)))
        total += sign * count;
      return;
    }
    for_each_chunk(pairs_, {&look}, [&](const Look&, const Events& events, const Spans& spans) {
      Chunk chunk{events, spans, sign};
      if (!look.condition.program) chunk.own.emplace(pairs_, events);
      if (sign > 0 && !outputs_.empty() && near_.pick != Pick::kAll) chunk.best.resize(pairs_.size());
      const uint64_t depth = look.condition.program ? 0 : spans.total() / events.size();
      chunk.to_count = look.condition.program.has_value();
      if (!chunk.to_count) count_spans(chunk);
      for (size_t sum = 0; sum < sums_.size(); ++sum)
        if (depth >= kSpansForRunningSums && reads_only_the_event(near_.sums[sum]))
          sum_spans(chunk, sum);
        else
          chunk.to_sum.push_back(sum);
      if (!chunk.best.empty() && near_.nearest_to && depth >= kSpansForTree)
        pick_by_tree(chunk);
      else
        chunk.to_pick = !chunk.best.empty() && (chunk.to_count || near_.pick == Pick::kClosest);
      if (chunk.to_count && chunk.to_sum.empty() && near_.pick != Pick::kClosest)
        count_and_pick_end(chunk, look);
      else if (chunk.to_count || chunk.to_pick || !chunk.to_sum.empty())
        for (Matcher matcher(pairs_, events, spans, look.condition); !matcher.done();)
          take(chunk, matcher.next(kMatchBatch));
      for (ExactSums& sums : sums_) sums.carry();
      write_outputs(chunk);
      return true;
    });
  }

  // Picks the first or the last too, which for the closest is a start.
  void count_spans(Chunk& chunk) {
    for (size_t span = 0; span < chunk.spans.size(); ++span) {
      const uint32_t pair = chunk.spans.anchors[span], first = chunk.spans.first[span],
                     end = chunk.spans.end[span];
      const auto own = chunk.own->among(chunk.spans, span);
      const size_t count = chunk.spans.length(span) - own.size();
      counts_[pair] += chunk.sign * static_cast<int64_t>(count);
      if (count == 0 || chunk.best.empty()) continue;
      const bool forward = near_.pick == Pick::kFirst;
      uint32_t pick = forward ? first : end - 1;
      while (std::ranges::contains(own, pick)) pick += forward ? 1 : -1;
      chunk.best[pair].order = pick;
    }
  }

  // The first or last match is sought from that end of each span, in rounds of growing length.
  void count_and_pick_end(Chunk& chunk, const Look& look) {
    if (near_.enough > 0) {
      std::vector<int64_t> counts(pairs_.size());
      Matcher(pairs_, chunk.events, chunk.spans, look.condition).count(near_.enough, counts);
      for (auto [total, count] : std::views::zip(counts_, counts)) total += chunk.sign * count;
    }
    chunk.to_count = false;
    Spans left = chunk.best.empty() ? Spans() : chunk.spans;
    for (size_t length = kFirstRound; left.size() > 0; length *= 4) {
      Spans round = left;
      for (size_t span = 0; span < left.size(); ++span)
        if (const size_t some = std::min(length, left.length(span)); near_.pick == Pick::kFirst)
          round.end[span] = left.first[span] += some;
        else
          round.first[span] = left.end[span] -= some;
      for (Matcher matcher(pairs_, chunk.events, std::move(round), look.condition); !matcher.done();)
        take(chunk, matcher.next(kMatchBatch));
      left = left.take(indices_where(left.size(), [&](uint32_t span) {
        return (left.length(span) > 0) & (chunk.best[left.anchors[span]].order < 0);
      }));
    }
  }

  void sum_spans(const Chunk& chunk, size_t sum) {
    const std::vector<double> terms = Tuples(Subject::kEvent, chunk.events).evaluate(near_.sums[sum]);
    ExactSums running(terms.size());
    for (size_t event = 0; event < terms.size(); ++event) running.add(event, terms[event]);
    running.accumulate();
    for (size_t span = 0; span < chunk.spans.size(); ++span) {
      const uint32_t pair = chunk.spans.anchors[span], first = chunk.spans.first[span],
                     end = chunk.spans.end[span];
      sums_[sum].add_stretch(pair, running, first, end, chunk.sign);
      for (uint32_t own : chunk.own->among(chunk.spans, span))
        sums_[sum].add_stretch(pair, running, own, own + 1, -chunk.sign);
    }
  }

  void pick_by_tree(Chunk& chunk) const {
    const NearestTree tree(chunk.events.positions(), chunk.events.size(),
                           chunk.spans.total() / chunk.spans.size());
    const auto [xs, ys, zs] = pairs_[*near_.nearest_to].positions();
    for (size_t span = 0; span < chunk.spans.size(); ++span) {
      if (span % kBlockRows == 0) chunk.events.reader().pause_point();
      const uint32_t pair = chunk.spans.anchors[span], first = chunk.spans.first[span],
                     end = chunk.spans.end[span];
      if (chunk.best[pair].order >= 0)
        tree.improve({{xs[pair], ys[pair], zs[pair]}, first, end, chunk.own->among(chunk.spans, span)},
                     chunk.best[pair]);
    }
  }

  void take(Chunk& chunk, const Matches& matches) {
    if (chunk.to_count)
      for (uint32_t pair : matches.anchors) counts_[pair] += chunk.sign;
    const bool measures = chunk.to_pick && near_.pick == Pick::kClosest;
    std::vector<Closeness> measured;
    if (measures || !chunk.to_sum.empty()) {
      const Tuples seen = joined(pairs_, chunk.events, matches, Subject::kEvent);
      if (measures) measured = closeness_of(seen, *near_.closeness);
      for (size_t sum : chunk.to_sum)
        for (auto [pair, term] : std::views::zip(matches.anchors, seen.evaluate(near_.sums[sum])))
          sums_[sum].add(pair, term, chunk.sign);
    }
    for (size_t i = 0; chunk.to_pick && i < matches.size(); ++i) {
      Closeness event = measures ? measured[i] : Closeness();
      event.order = matches.events[i];
      offer(event, chunk.best[matches.anchors[i]]);
    }
  }

  bool offer(const Closeness& event, Closeness& best) const {
    const bool better =
        near_.pick == Pick::kFirst ? best.order < 0 || event.order < best.order : event.beats(best);
    if (better) best = event;
    return better;
  }

  // For the pairs whose best event so far is in this chunk.
  void write_outputs(const Chunk& chunk) {
    Matches picks;
    for (uint32_t pair = 0; pair < chunk.best.size(); ++pair) {
      const auto [distance, event, whole] = chunk.best[pair];
      if (event < 0 || !offer({distance, chunk.events.rows()[event], whole}, picked_[pair])) continue;
      picks.anchors.push_back(pair);
      picks.events.push_back(event);
    }
    if (picks.size() == 0) return;
    const Tuples picked = joined(pairs_, chunk.events, picks, Subject::kEvent);
    for (auto [program, output] : std::views::zip(near_.outputs, outputs_)) {
      const Column values = program.evaluate(picked.bind(program), picked.size());
      visit_type(output.field.type, [&]<class T>(T) {
        for (size_t i = 0; i < picks.size(); ++i)
          output.values<T>()[picks.anchors[i]] = values.values<T>()[i];
      });
      for (size_t i = 0; i < picks.size(); ++i)
        output.valid[picks.anchors[i]] = values.valid.empty() ? '\1' : values.valid[i];
    }
  }

  const Tuples& pairs_;
  const NearPlan& near_;
  std::span<int64_t> counts_;
  std::span<Column> outputs_;
  std::span<Column> totals_;
  std::vector<ExactSums> sums_;
  std::vector<Closeness> picked_;  // The order is the event's row.
};

}  // namespace

Table near_columns(const Tuples& pairs, const Plan& plan) {
  Table table = Table::zeros(plan.near_schema, pairs.size());
  std::span<Column> columns = table.columns;
  for (const NearPlan& near : plan.near) {
    const size_t count = 1 + near.outputs.size() + near.sums.size();
    const auto moved =
        near.place == Subject::kDelayed ? std::optional(pairs.in_delayed_place()) : std::nullopt;
    NearFinder(moved ? *moved : pairs, near, columns.first(count)).run();
    columns = columns.subspan(count);
  }
  return table;
}

}  // namespace corrow
