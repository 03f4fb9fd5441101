#include "search/coarse/surroundings.h"

#include "search/coarse/screen.h"

// Few anchors look at the entries of their windows where those lie, and only what passes a screen is judged.
// Where windows are long or share their events, those are listed and judged once.
namespace corrow::coarse {
namespace {

// An anchor meets ever more events in each round, and gives up after the last.
constexpr uint32_t kRoundRatio = 4;
constexpr uint32_t kMostInRound = 512;
constexpr uint32_t kMostEntriesInPlace = 256;
// With fewer events than this for each window, it is quicker to list those between the windows too.
constexpr double kEventsWorthALookup = 2;
// A window that holds more rows, on average, is left to the exact engine if that has a grid for it.
constexpr double kMostRowsInWindow = 1 << 19;

class Surroundings {
 public:
  Surroundings(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among,
               Sights::Wanted wanted)
      : pass_(pass), look_(look), anchors_(anchors), among_(among), wanted_(wanted), sights_(among.size()) {}

  Sights run() && {
    const Interval hull = find_windows();
    if (hull.start >= hull.end) return {nullptr, std::move(sights_)};
    Indices open = all_below(among_.size());
    const SegmentInfo& stored = pass_.segment().stored;
    const double share = static_cast<double>(look_.to.offset - look_.from.offset) /
                         (static_cast<double>(time_between(stored.first_time, stored.last_time)) + 1);
    if ((look_.match.sphere || look_.match.tube) && share * stored.rows > kMostRowsInWindow) {
      doubt_beyond({kAllTime.end, kAllTime.start}, open);
      return {nullptr, std::move(sights_)};
    }
    if (hull.start < pass_.alone().low || hull.end - 1 > pass_.alone().high)
      doubt_beyond(pass_.alone(), open);

    const bool is_beside =
        !anchors_.for_all && reach_of(look_) <= anchors_.part(look_.from.anchor)->surrounded;
    filter_ = is_beside ? pass_.beside(look_.filter) : look_.filter;
    Selection& events = pass_.selection(filter_);
    auto are_few = [&, expected = pass_.expected(filter_, hull)] {
      return expected < kEventsWorthALookup * static_cast<double>(open.size());
    };
    if (!are_few() && share * events.layer().size() < kMostEntriesInPlace) open = look_in_place(events);
    if (!open.empty()) look_in_list(are_few() ? TimeSet{hull} : times_of(open), std::move(open));
    return {&events.layer(), std::move(sights_)};
  }

 private:
  // Returns the times that hold them all.
  Interval find_windows() {
    windows_.start.resize(among_.size()), windows_.end.resize(among_.size());
    const Moment *const from = anchors_.part(look_.from.anchor)->times.data(),
                        *const to = anchors_.part(look_.to.anchor)->times.data();
    const Nanos before = look_.from.offset, after = look_.to.offset + 1;
    const bool moves = anchors_.shifts != nullptr;
    Interval hull{kAllTime.end, kAllTime.start};
    for (size_t at = 0; const uint32_t anchor : among_) {
      const Nanos start = shifted(moves ? anchors_.time(look_.from.anchor, anchor).low : from[anchor].low,
                                  before),
                  end = shifted(moves ? anchors_.time(look_.to.anchor, anchor).high : to[anchor].high, after);
      hull = {std::min(hull.start, start), std::max(hull.end, end)};
      windows_.start[at] = start, windows_.end[at++] = end;
    }
    return hull;
  }

  TimeSet times_of(const Indices& open) const {
    std::vector<Interval> times;
    for (const uint32_t at : open) {
      const Interval own{windows_.start[at], windows_.end[at]};
      if (!times.empty() && own.start <= times.back().end && times.back().start <= own.end)
        times.back() = {std::min(times.back().start, own.start), std::max(times.back().end, own.end)};
      else
        times.push_back(own);
    }
    return united(std::move(times));
  }

  void doubt_beyond(Moment known, const Indices& open) {
    for (const uint32_t at : open)
      sights_[at].is_known &= windows_.start[at] >= windows_.end[at] ||
                              (known.low <= windows_.start[at] && windows_.end[at] - 1 <= known.high);
  }

  // Returns the anchors whose windows hold too many entries.
  Indices look_in_place(Selection& events) {
    Layer& layer = events.layer();
    Screen screen(pass_, look_.match, anchors_, among_, events);
    const Entries& from = *anchors_.part(look_.from.anchor);
    Spans spans{Indices(among_.size()), Indices(among_.size())};
    const bool has_guesses = from.layer == &layer || layer.is_whole();
    for (size_t at = 0; has_guesses && at < among_.size(); ++at) {
      const uint32_t own = from.entries[among_[at]];
      spans.first[at] = from.layer == &layer ? own : from.layer->row(own);
    }
    Kernels::best().locate(layer.ticks(), windows_.start, windows_.end.data(), has_guesses,
                           spans.first.data(), spans.end.data());
    for (uint32_t& end : spans.end) end = std::min(end, events.size());
    auto is_long = [&](uint32_t at) { return spans.length(at) > kMostEntriesInPlace; };
    Indices left = indices_where(among_.size(), is_long);
    Indices open =
        indices_where(among_.size(), [&](uint32_t at) { return (spans.length(at) > 0) & !is_long(at); });
    for (const uint32_t at : open) events.note_tested(spans.length(at));
    Entries met{&layer};
    meet(screen, spans, std::move(open), /*has_sure=*/true, [&] {
      met.entries = std::exchange(hits_.visitors, all_below(hits_.anchors.size()));
      met.find_times();
      Verdicts verdicts(met.size(), kYes);
      Indices matching = match(met, verdicts);
      pass_.sift(filter_, met, matching, verdicts);
      count(met, matching, verdicts);
    });
    return left;
  }

  void look_in_list(const TimeSet& times, Indices&& open) {
    const Pass::Found events = pass_.find(filter_, times, kMostFound);
    if (events.until != kAllTime.end) doubt_beyond({kAllTime.start, shifted(events.until, -1)}, open);
    if (events.size() == 0) return;
    Spans spans = spans_of(events, windows_);
    size_t kept = 0, tries = 0;
    for (const uint32_t at : open) open[kept] = at, kept += spans.length(at) > 0, tries += spans.length(at);
    open.resize(kept);
    // A screen takes a look at each event and at each anchor.
    static const Match kAny;
    Screen screen(pass_, tries >= std::max(events.size(), 2 * kept) ? look_.match : kAny, anchors_, among_,
                  events);
    meet(screen, spans, std::move(open), std::ranges::contains(events.verdicts, kYes), [&] {
      Verdicts verdicts(hits_.visitors.size());
      std::ranges::transform(hits_.visitors, verdicts.begin(),
                             [&](uint32_t at) { return events.verdicts[at]; });
      count(events, match(events, verdicts), verdicts);
    });
  }

  // Calls `judge` for each batch of `hits_`.
  void meet(Screen& screen, Spans& spans, Indices open, bool has_sure, auto judge) {
    screen.aim(open);
    Indices for_sure;  // These have enough that are possible.
    const uint32_t own =
        (anchors_.prompt != nullptr) + (anchors_.delayed != nullptr) + (anchors_.event != nullptr);
    for (uint32_t most = 1 + own; most <= kMostInRound && open.size() + for_sure.size() > 0;
         most *= kRoundRatio) {
      for (const Indices* some : {&open, &for_sure})
        for (std::span<const uint32_t> left = *some; !left.empty();) {
          const size_t done =
              screen.meet(left, spans, {most, wanted_.latest_first}, some == &for_sure, hits_);
          pass_.spend(done * most);
          if (!hits_.anchors.empty()) judge();
          left = left.subspan(done);
        }
      open.append_range(std::exchange(for_sure, {}));
      size_t kept = 0;
      for (const uint32_t at : open) {
        open[kept] = at;
        kept += (spans.length(at) > 0) &
                ((sights_[at].possible < wanted_.possible) | (sights_[at].sure < wanted_.sure));
      }
      open.resize(kept);
      std::erase_if(open, [&](uint32_t at) {
        return sights_[at].possible >= wanted_.possible && (for_sure.push_back(at), true);
      });
      if (!has_sure) for_sure.clear();
    }
    open.append_range(for_sure);
    for (const uint32_t at : open) sights_[at].gave_up = true;
  }

  // Lowers the verdicts of the hits to those of the window and the match, and returns the hits that are left.
  Indices match(const Entries& events, Verdicts& verdicts) const {
    Indices anchors(hits_.anchors.size());
    std::ranges::transform(hits_.anchors, anchors.begin(), [&](uint32_t at) { return among_[at]; });
    for (const Entries* part : {anchors_.prompt, anchors_.delayed, anchors_.event}) {
      if (!part) continue;
      const bool one_layer = part->layer == events.layer;
      for (size_t hit = 0; hit < anchors.size(); ++hit) {
        const uint32_t anchor = anchors[hit], visitor = hits_.visitors[hit];
        const bool is_own = one_layer ? part->entries[anchor] == events.entries[visitor]
                                      : (*part)[anchor].is(events[visitor]);
        verdicts[hit] = static_cast<Verdict>(verdicts[hit] * !is_own);
      }
    }
    Indices left = indices_where(anchors.size(), [&](uint32_t hit) { return verdicts[hit] != kNo; });
    Indices visitors(left.size());
    Verdicts own(left.size());
    const Moment *const from = anchors_.part(look_.from.anchor)->times.data(),
                        *const to = anchors_.part(look_.to.anchor)->times.data();
    const bool moves = anchors_.shifts != nullptr;
    for (size_t at = 0; at < left.size(); ++at) {
      const uint32_t anchor = anchors[at] = anchors[left[at]];
      const Moment time = events.times[visitors[at] = hits_.visitors[left[at]]];
      const Nanos start = moves ? anchors_.time(look_.from.anchor, anchor).high : from[anchor].high,
                  end = moves ? anchors_.time(look_.to.anchor, anchor).low : to[anchor].low;
      own[at] = static_cast<Verdict>(kMaybe + ((time.low >= shifted(start, look_.from.offset)) &
                                               (time.high <= shifted(end, look_.to.offset))));
    }
    Matcher(pass_, look_.match, anchors_, events)
        .lower(std::span(anchors).first(left.size()), visitors, own.data());
    for (size_t at = 0; at < left.size(); ++at) verdicts[left[at]] = std::min(verdicts[left[at]], own[at]);
    drop(left, verdicts);
    return left;
  }

  void count(const Entries& events, const Indices& matching, const Verdicts& verdicts) {
    for (const uint32_t hit : matching) {
      Sight& sight = sights_[hits_.anchors[hit]];
      const bool is_first = sight.possible++ == 0;
      sight.sure += verdicts[hit] == kYes;
      sight.entry += is_first * events.entries[hits_.visitors[hit]];
      sight.verdict = static_cast<Verdict>(sight.verdict + is_first * verdicts[hit]);
    }
  }

  Pass& pass_;
  const Look& look_;
  const Anchors& anchors_;
  const std::span<const uint32_t> among_;
  const Sights::Wanted wanted_;
  size_t filter_ = 0;
  // These have an element for each of `among_`, by whose places the anchors go here.
  std::vector<Sight> sights_;
  Windows windows_;
  Kernels::Hits hits_;
};

}  // namespace

Sights look_around(Pass& pass, const Look& look, const Anchors& anchors, std::span<const uint32_t> among,
                   Sights::Wanted wanted) {
  return Surroundings(pass, look, anchors, among, wanted).run();
}

}  // namespace corrow::coarse
