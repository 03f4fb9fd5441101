#include "search/coarse/looks.h"

#include "search/coarse/screen.h"

namespace corrow::coarse {
namespace {

using expr::Estimate;
using expr::Subject;

// An anchor that takes more tests, of an event or of a screen's word, gets a maybe.
constexpr size_t kMostTried = 512;
// With fewer events than this for each window, it is quicker to list those between the windows too.
constexpr double kEventsWorthALookup = 3;
// A window that holds more rows, on average, is left to the exact engine if that has a grid for it.
constexpr double kMostRowsInWindow = 1 << 19;

// What a visitor of an anchor's events wants next.
enum class Wish : uint8_t { kNone, kAny, kSure };

// The events in the windows of some anchors.
class Surroundings {
 public:
  Surroundings(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among)
      : pass_(pass),
        look_(look),
        anchors_(anchors),
        among_(among),
        windows_(windows_of(look, anchors, among)),
        events_(find(pass)),
        spans_(spans_of(events_, windows_)),
        matcher_(pass, look.match, anchors, events_),
        known_{pass.alone().low,
               std::min(pass.alone().high, shifted(events_.until, -(events_.until != kAllTime.end)))} {
    // A screen takes a look at each event and at each anchor.
    if (const Match& match = look.match;
        (match.sphere || match.same || match.tube) &&
        spans_.total(among.size()) >= std::max(events_.size(), 2 * among.size()))
      screen_.emplace(pass, match, anchors, events_);
    sure_.resize(events_.size() / kWordEntries + 2);
    for (size_t index = 0; index < events_.size(); ++index)
      sure_[index / kWordEntries] |= Mask{events_.verdicts[index] == kYes} << index % kWordEntries;
  }

  // Calls `visit(event, verdict)`, as that wishes, for the events that may match anchor `at` of
  // `among`. Returns whether there can be no others.
  template <class Visit>
  bool for_each(size_t at, bool latest_first, Visit visit) {
    const uint32_t anchor = among_[at], first = spans_.first[at], count = spans_.length(at);
    const bool is_known = windows_.start[at] >= windows_.end[at] ||
                          (known_.low <= windows_.start[at] && windows_.end[at] - 1 <= known_.high);
    if (count == 0) return is_known;
    pass_.spend(std::min<size_t>(count, kMostTried));
    const Moment surely{shifted(anchors_.time(look_.from.anchor, anchor).high, look_.from.offset),
                        shifted(anchors_.time(look_.to.anchor, anchor).low, look_.to.offset)};
    if (screen_) screen_->aim_at(anchor);
    size_t tried = 0;
    Wish wish = Wish::kAny;
    for (uint32_t done = 0; done < count; done += kWordEntries) {
      const uint32_t some = std::min<uint32_t>(count - done, kWordEntries);
      const uint32_t start = first + (latest_first ? count - done - some : done);
      Mask left = bits_below(some) & (wish == Wish::kSure ? sure_from(start) : ~Mask{0});
      if (screen_ && left != 0) left &= screen_->passes(start, some);
      for (; left != 0; ++tried) {
        const uint32_t bit = latest_first ? std::bit_width(left) - 1 : std::countr_zero(left);
        left ^= Mask{1} << bit;
        const uint32_t index = start + bit;
        Verdict verdict = std::min(events_.verdicts[index], matcher_(anchor, index));
        const Event event = events_[index];
        if (verdict == kNo || is_own(anchor, event)) continue;
        if (event.own_time.low < surely.low || event.own_time.high > surely.high) verdict = kMaybe;
        wish = visit(index, verdict);
        if (wish == Wish::kNone) return is_known;
        if (wish == Wish::kSure) left &= sure_from(start);
      }
      if (++tried > kMostTried) return false;
    }
    return is_known;
  }

  const Matcher& matcher() const { return matcher_; }

 private:
  static Windows windows_of(const Look& look, const Anchors& anchors, std::span<const uint32_t> among) {
    Windows windows{std::vector<Nanos>(among.size()), std::vector<Nanos>(among.size())};
    for (size_t at = 0; at < among.size(); ++at) {
      windows.start[at] = shifted(anchors.time(look.from.anchor, among[at]).low, look.from.offset);
      windows.end[at] = shifted(anchors.time(look.to.anchor, among[at]).high, look.to.offset + 1);
    }
    return windows;
  }

  Mask sure_from(size_t index) const {
    const size_t word = index / kWordEntries, bit = index % kWordEntries;
    return sure_[word] >> bit | sure_[word + 1] << 1 << (kWordEntries - 1 - bit);
  }

  Pass::Found find(Pass& pass) const {
    const SegmentInfo& stored = pass.segment().stored;
    if ((look_.match.sphere || look_.match.tube) &&
        static_cast<double>(look_.to.offset - look_.from.offset) * stored.rows >
            kMostRowsInWindow * static_cast<double>(time_between(stored.first_time, stored.last_time)))
      return {{}, {}, 0, kAllTime.start};
    const Interval hull{std::ranges::min(windows_.start), std::ranges::max(windows_.end)};
    if (hull.start >= hull.end) return {};
    const bool is_beside =
        !anchors_.for_all && reach_of(look_) <= anchors_.part(look_.from.anchor)->surrounded;
    const size_t filter = is_beside ? pass.beside(look_.filter) : look_.filter;
    if (pass.expected(filter, hull) < kEventsWorthALookup * static_cast<double>(among_.size()))
      return pass.find(filter, {&hull, 1}, kMostFound);
    return pass.find(filter, windows_.united(), kMostFound);
  }

  bool is_own(uint32_t anchor, const Event& event) const {
    auto is = [&](const Entries* part) { return part && (*part)[anchor].is(event); };
    return is(anchors_.prompt) || is(anchors_.delayed) || is(anchors_.event);
  }

  Pass& pass_;
  const Look& look_;
  const Anchors& anchors_;
  const std::span<const uint32_t> among_;
  const Windows windows_;
  const Pass::Found events_;
  const Spans spans_;
  const Matcher matcher_;
  const Moment known_;  // The times in which it has every event.
  std::optional<Screen> screen_;
  std::vector<Mask> sure_;  // The events that surely pass the filter.
};

// The estimates of a near's count, for each anchor.
std::vector<Estimate> estimate_count(std::span<const std::unique_ptr<Surroundings>> looks, size_t anchors) {
  std::vector counts(anchors, Estimate{{0, 0}, false});
  for (const auto& look : looks) {
    for (size_t at = 0; at < anchors; ++at) {
      double sure = 0, possible = 0;
      const bool saw_all = look->for_each(at, true, [&](uint32_t, Verdict verdict) {
        return ++possible, sure += verdict == kYes, Wish::kAny;
      });
      expr::Range& count = counts[at].range;
      count = {std::max(count.low, sure), saw_all ? count.high + possible : expr::kInfinity};
    }
  }
  return counts;
}

// Narrows the estimates of a near's outputs, for each anchor at `among`.
void estimate_outputs(Pass& pass, const Near& near, Surroundings& look, std::span<const uint32_t> among,
                      std::span<std::vector<Estimate>> columns) {
  Indices sure, anchors, events, lonely;
  for (uint32_t at = 0; at < among.size(); ++at) {
    std::optional<std::pair<uint32_t, Verdict>> picked;
    const bool saw_all =
        look.for_each(at, near.pick == NearSpec::Pick::kLast, [&](uint32_t event, Verdict verdict) {
          picked = {event, verdict};
          return Wish::kNone;
        });
    if (saw_all && !picked) lonely.push_back(at);
    if (saw_all && picked && picked->second == kYes)
      sure.push_back(at), anchors.push_back(among[at]), events.push_back(picked->first);
  }
  for (const auto& [output, column] : std::views::zip(near.outputs, columns)) {
    if (column.empty()) continue;
    const std::vector<Estimate> values = pass.estimate(output, look.matcher().cases(anchors, events));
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

Matcher::Matcher(Pass& pass, const Match& match, const Anchors& anchors, const Entries& visitors)
    : pass_(pass), match_(match), anchors_(anchors), visitors_(visitors) {
  if (visitors.size() == 0) return;
  const Bounds& bounds = pass.bounds();
  if (match.sphere && bounds.axes()) {
    const Entries& centres = *anchors.part(match.sphere->centre);
    centres_ = centres.entries.data();
    axes_ = {bounds.positions(*visitors.layer), bounds.positions(*centres.layer)};
    for (size_t axis = 0; axis < 3; ++axis)
      last_codes_[axis] = pass.sketch().book((*bounds.axes())[axis]).last_code();
    auto squared = [](double steps) {
      return static_cast<uint32_t>(std::pow(std::clamp(steps, 0.0, 1e3), 2));
    };
    const double least = bounds.steps_in(match.sphere->sure_radius).low,
                 most = bounds.steps_in(match.sphere->radius).high;
    squared_steps_ = {squared(least - kGridRounding), squared(most + kGridRounding)};
  }
  if (const size_t column = match.same ? bounds.coded(match.same->column) : Bounds::kNoCodes;
      column != Bounds::kNoCodes) {
    const Entries& others = *anchors.part(match.same->other);
    same_of_ = others.entries.data();
    same_ = {visitors.layer->plain_codes(column), others.layer->plain_codes(column)};
    same_book_ = &pass.sketch().book(column);
  }
  if ((match.sphere && !centres_) || (match.same && !same_book_)) unknown_ = kMaybe;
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
  if (match_.sphere || match_.same)
    for (size_t at = 0; at < anchors.size(); ++at)
      verdicts[at] = std::min(verdicts[at], closeness(anchors[at], visitors[at]));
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
  if (among.empty()) return verdicts;
  Surroundings around(pass, look, anchors, among);
  for (size_t at = 0; at < among.size(); ++at) {
    uint32_t sure = 0, possible = 0;
    const bool saw_all = around.for_each(at, true, [&](uint32_t, Verdict verdict) {
      ++possible;
      sure += verdict == kYes;
      return sure >= look.at_least ? Wish::kNone : possible >= look.at_least ? Wish::kSure : Wish::kAny;
    });
    verdicts[at] = sure >= look.at_least ? kYes : saw_all && possible < look.at_least ? kNo : kMaybe;
  }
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
    std::vector<std::unique_ptr<Surroundings>> looks;
    for (const Look& look : near.looks)
      looks.push_back(std::make_unique<Surroundings>(pass, look, pairs, among));
    if (!columns[near.first_column].empty()) columns[near.first_column] = estimate_count(looks, among.size());
    if (!near.outputs.empty())
      estimate_outputs(pass, near, *looks.front(), among, std::span(columns).subspan(near.first_column + 1));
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
