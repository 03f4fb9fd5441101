#include "search/coarse/looks.h"

#include "search/coarse/surroundings.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using expr::Subject;

// The estimates of a near's count, for each anchor.
std::vector<Estimate> estimate_count(std::span<const Sights> looks) {
  std::vector counts(looks.front().all.size(), Estimate{{0, 0}, false});
  for (const Sights& look : looks)
    for (auto&& [count, sight] : std::views::zip(counts, look.all))
      count.range = {std::max<double>(count.range.low, sight.sure),
                     sight.saw_all() ? count.range.high + sight.possible : expr::kInfinity};
  return counts;
}

// Narrows the estimates of a near's outputs, for each pair at `among`.
void estimate_outputs(Pass& pass, const Near& near, const Sights& look, const Anchors& pairs,
                      std::span<const uint32_t> among, std::span<std::vector<Estimate>> columns) {
  Indices sure, anchors, lonely;
  Entries picked{look.layer};
  for (const auto& [at, sight] : std::views::enumerate(look.all)) {
    if (sight.saw_all() && sight.verdict == kNo) lonely.push_back(at);
    if (sight.saw_all() && sight.verdict == kYes)
      sure.push_back(at), anchors.push_back(among[at]), picked.entries.push_back(sight.entry);
  }
  const Indices events = all_below(picked.size());
  const Matcher matcher(pass, near.looks.front().match, pairs, picked);
  for (const auto& [output, column] : std::views::zip(near.outputs, columns)) {
    if (column.empty()) continue;
    const std::vector<Estimate> values = pass.estimate(output, matcher.cases(anchors, events));
    for (size_t at = 0; at < sure.size(); ++at) column[sure[at]] = values[at];
    for (const uint32_t at : lonely) column[at] = {{expr::kInfinity, -expr::kInfinity}};
  }
}

}  // namespace

// A long tick may end after the short ones that follow it.
Spans spans_of(const Entries& events, const Windows& windows) {
  std::vector<Nanos> lows(events.size()), highs(events.size());
  Nanos latest = kAllTime.start;
  for (size_t index = 0; index < events.size(); ++index) {
    lows[index] = events.times[index].low;
    highs[index] = latest = std::max(latest, events.times[index].high);
  }
  return {locate(highs, windows.start), locate(lows, windows.end)};
}

void Matcher::lower_by_sphere(std::span<const uint32_t> anchors, const uint32_t* visitors,
                              Verdict* verdicts) const {
  const Bounds& bounds = pass_.bounds();
  auto squared = [](double steps) {
    steps = std::clamp(steps, 0.0, 1e3);
    return static_cast<uint32_t>(steps * steps);
  };
  Kernels::Sphere sphere{squared(bounds.steps_in(match_.sphere->sure_radius).low - kGridRounding),
                         squared(bounds.steps_in(match_.sphere->radius).high + kGridRounding)};
  for (size_t axis = 0; axis < 3; ++axis)
    sphere.last_codes[axis] = pass_.sketch().book((*bounds.axes())[axis]).last_code();
  auto points_of = [&](const Entries& events, const uint32_t* picks) {
    const auto [x, y, z] = bounds.positions(*events.layer);
    const uint32_t* const entries = events.entries.data();
    std::vector<uint32_t> points(anchors.size());
    for (uint32_t& point : points) {
      const uint32_t entry = entries[*picks++];
      point = x[entry] | y[entry] << 8 | z[entry] << 16;
    }
    return points;
  };
  Kernels::best().lower(sphere, points_of(visitors_, visitors),
                        points_of(*anchors_.part(match_.sphere->centre), anchors.data()).data(),
                        reinterpret_cast<uint8_t*>(verdicts));
}

void Matcher::lower_by_same(size_t column, std::span<const uint32_t> anchors, const uint32_t* visitors,
                            Verdict* verdicts) const {
  const Entries& others = *anchors_.part(match_.same->other);
  const uint8_t *const own = visitors_.layer->plain_codes(column), *const theirs =
                                                                       others.layer->plain_codes(column);
  const Book& book = pass_.sketch().book(column);
  for (size_t at = 0; at < anchors.size(); ++at) {
    const uint8_t code = own[visitors_.entries[visitors[at]]];
    const bool may_be = (code != 0) & (code == theirs[others.entries[anchors[at]]]);
    verdicts[at] = std::min(
        verdicts[at], static_cast<Verdict>(may_be + (may_be & (book[code].least == book[code].greatest))));
  }
}

Cases Matcher::cases(std::span<const uint32_t> anchors, std::span<const uint32_t> visitors) const {
  Cases all{anchors.size()};
  all[match_.visitor] = {visitors_.layer, visitors_.entries.data(), visitors.data()};
  for (const Subject subject : {Subject::kEvent, Subject::kPrompt, Subject::kDelayed})
    if (const Entries* part = anchors_.part(subject))
      all[subject] = {part->layer, part->entries.data(), anchors.data(),
                      subject == anchors_.place ? nullptr : anchors_.shifts,
                      subject == Subject::kPrompt ? 1 : -1};
  return all;
}

void Matcher::lower(std::span<const uint32_t> anchors, std::span<const uint32_t> visitors,
                    Verdict* verdicts) const {
  if (anchors.empty()) return;
  const bool has_places = pass_.bounds().axes().has_value();
  const size_t same = match_.same ? pass_.bounds().coded(match_.same->column) : Bounds::kNoCodes;
  if (match_.sphere && has_places) lower_by_sphere(anchors, visitors.data(), verdicts);
  if (same != Bounds::kNoCodes) lower_by_same(same, anchors, visitors.data(), verdicts);
  if ((match_.sphere && !has_places) || (match_.same && same == Bounds::kNoCodes))
    std::replace(verdicts, verdicts + anchors.size(), kYes, kMaybe);
  if (!match_.rest) return;
  const Indices open = indices_where(anchors.size(), [&](uint32_t at) { return verdicts[at] != kNo; });
  Indices own_anchors(open.size()), own_visitors(open.size());
  for (size_t at = 0; at < open.size(); ++at)
    own_anchors[at] = anchors[open[at]], own_visitors[at] = visitors[open[at]];
  const Verdicts rest = pass_.judge(*match_.rest, cases(own_anchors, own_visitors));
  for (size_t at = 0; at < open.size(); ++at) verdicts[open[at]] = std::min(verdicts[open[at]], rest[at]);
}

Verdicts sees(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among) {
  Verdicts verdicts(among.size());
  const Sights sights = look_around(pass, look, anchors, among, {look.at_least, look.at_least});
  std::ranges::transform(sights.all, verdicts.begin(), [least = look.at_least](const Sight& sight) {
    return static_cast<Verdict>((sight.sure >= least) + ((sight.possible >= least) | !sight.saw_all()));
  });
  return verdicts;
}

Verdicts passes_near_where(Pass& pass, const Anchors& pairs, std::span<const uint32_t> among) {
  const Plan& plan = pass.plan();
  if (among.empty() || !plan.near_where) return Verdicts(among.size(), kYes);
  const Formula& where = *plan.near_where;
  std::vector<std::vector<Estimate>> columns(pass.exact().near_schema.size());  // Empty unless it is read.
  for (const auto& [input, column] : std::views::zip(where.estimator.inputs(), where.others))
    if (input.source == expr::Source::kNear) columns[column].resize(among.size());
  for (const Near& near : plan.near) {
    const bool counts = !columns[near.first_column].empty();
    const Sights::Wanted wanted{counts ? UINT32_MAX : 1, 0, near.pick == NearSpec::Pick::kLast};
    std::vector<Sights> looks;
    for (const Look& look : near.looks) looks.push_back(look_around(pass, look, pairs, among, wanted));
    if (counts) columns[near.first_column] = estimate_count(looks);
    if (!near.outputs.empty())
      estimate_outputs(pass, near, looks.front(), pairs, among,
                       std::span(columns).subspan(near.first_column + 1));
  }
  Cases cases =
      Matcher(pass, plan.pair, pairs, pairs.delayed ? *pairs.delayed : *pairs.prompt).cases(among, among);
  cases.near = columns;
  Verdicts verdicts = pass.judge(where, cases);
  // A pair then stands for rows that only the exact engine can count.
  if (pass.exact().search().every_third) std::ranges::replace(verdicts, kYes, kMaybe);
  return verdicts;
}

}  // namespace corrow::coarse
