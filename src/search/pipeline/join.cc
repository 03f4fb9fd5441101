#include "search/pipeline/join.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "search/pipeline/late_tests.h"
#include "search/pipeline/prompt_rows.h"
#include "search/pipeline/shifted_pairs.h"
#include "search/pipeline/walk_back.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

using expr::Subject;

// These bound a step's memory.
constexpr size_t kMostPrompts = 1 << 17, kPromptsInCache = 1 << 14;
constexpr size_t kMostWindows = 1 << 17;
// And this the time for which a page can't end while it only counts.
constexpr uint64_t kMostTriesAtOnce = 1 << 30;
constexpr double kMostPairsByFates = 1 << 22;

// A batch of pairs grows while it takes less than the first of these, and shrinks if it takes more than the
// second. It is large, since a long window's events are listed for each.
constexpr size_t kSmallestBatch = 1 << 10, kLargestBatch = 1 << 16;
constexpr Duration kQuickBatch = 250ms, kSlowBatch = 2s;
// A step goes on for so many times as long as it took to get going, since the next must start anew.
constexpr int kWorkPerStart = 4;

// A step's roles pass over the same rows in turn, so it is short enough for the caches to hold those. But it
// has more rows than its looks need beside them, and none both of a burst and of the time around that.
constexpr double kStepNanoseconds = 1'200'000;
constexpr double kStepPerScan = 2;  // A guess at the first step's time, by that of finding its prompts.
constexpr double kLeastStepRows = 8 * kBlockRows, kRowsPerLookedAt = 4;

// Which member is the rarer is told by so many entries, in every so many steps.
constexpr uint64_t kSampleEntries = 1024, kStepsPerSample = 8;
constexpr double kLeadEntries = 1 << 20;  // One chunk of a scan can take so many.
// What a member costs beside the scans, in nanoseconds.
constexpr double kPerLead = 10;
constexpr double kPerPartner = 15;  // And what each entry of the other's does, if all lie in windows.
constexpr Nanos kLongestTail = 1'000'000'000;  // A longer window is likely to reach the next segment anyway.
// Members are thinned if they have so many pairs each and so many more, by a sample of so many prompts.
constexpr double kPairsWorthThinning = 2, kPairsWorthLook = 64;
constexpr size_t kPromptsWorthWalkingBack = 2;  // For each delayed event.
constexpr size_t kSamplePrompts = 256, kSampleTries = 256;

Interval hull_of(const Events& events) { return {events.times().front(), events.times().back() + 1}; }

// How many of the first pass a test, which passes no later one once it has failed.
size_t count_while(size_t count, auto passes) {
  return *std::ranges::partition_point(std::views::iota(size_t{0}, count), passes);
}

// The delayed events at these times from each prompt. Of those at its own time, only the later ones count.
Spans later_events(const Events& prompts, const Events& delayed, Offsets window) {
  const kernels::Ends to{delayed.times(), prompts.times(), window.high + 1};
  if (window.low > 0) return Spans::between({delayed.times(), prompts.times(), window.low}, to);
  return Spans::between({{delayed.rows(), delayed.size()}, {prompts.rows(), prompts.size()}, 1}, to);
}

Spans later_events(const Events& prompts, const Events& delayed, std::span<const Offsets> stretches) {
  Spans all;
  Indices starts(prompts.size() + 1);
  for (const Offsets stretch : stretches) {
    const Spans some = later_events(prompts, delayed, stretch);
    all.anchors.append_range(some.anchors), all.first.append_range(some.first),
        all.end.append_range(some.end);
  }
  for (const uint32_t prompt : all.anchors) ++starts[prompt + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  Indices order(all.size());
  for (uint32_t span = 0; span < all.size(); ++span) order[starts[all.anchors[span]]++] = span;
  return all.take(order);
}

// Those that lie in no span, or have none. Neither end of the spans ever falls.
void leave_out_loners(Events& prompts, Events& delayed, Spans& spans) {
  if (spans.size() < prompts.size())
    prompts = prompts.take(std::exchange(spans.anchors, all_below(spans.size())));
  Indices kept(delayed.size());
  uint32_t count = 0, covered = 0;
  for (const auto [first, end] : std::views::zip(spans.first, spans.end)) {
    for (covered = std::max(covered, first); covered < end;) kept[count++] = covered++;
    first -= covered - count, end -= covered - count;
  }
  kept.resize(count);
  if (count < delayed.size()) delayed = delayed.take(kept);
}

Members within_reach(Members delayed, const Events& prompts, Offsets window) {
  const std::span times = delayed.events.times();
  const auto first = std::ranges::lower_bound(times, shifted(prompts.times().front(), window.low)),
             end = std::ranges::upper_bound(times, shifted(prompts.times().back(), window.high));
  delayed.events = delayed.events.part(first - times.begin(), end - first);
  return delayed;
}

Known known_of(const Members& prompts, const Members& delayed) {
  Known known{prompts.settled};
  known.settled.insert(known.settled.end(), delayed.settled.begin(), delayed.settled.end());
  return known;
}

double share_gone(size_t before, size_t after) {
  return 1 - static_cast<double>(after) / static_cast<double>(before);
}

}  // namespace

uint64_t Join::step(RowRange rows, uint64_t first_delayed) {
  began_ = Clock::now(), leeway_.reset();
  const bool is_long = rows.end - rows.first > kBlockRows && !plan_.search().events;
  if (!is_long) return step(rows, first_delayed, false);
  const uint64_t end = step({rows.first, end_of_step(rows)}, first_delayed, true);
  plan_.nanoseconds_per_row =
      static_cast<double>((Clock::now() - began_) / 1ns + 1) / static_cast<double>(end - rows.first + 1);
  return end;
}

uint64_t Join::end_of_step(RowRange rows) const {
  const Timeline::Segment& segment = reader_.segment_at(rows.first);
  const auto index = reader_.footer(segment);
  const uint64_t first = rows.first - segment.first_row;
  const auto edge = std::ranges::upper_bound(index->skims.edges, first, {}, &SkimRules::Edge::row);
  if (edge != index->skims.edges.end()) rows.end = std::min(rows.end, segment.first_row + edge->row);
  const auto count = static_cast<double>(rows.end - rows.first);
  const double looked_at =
      count * static_cast<double>(plan_.longest_window) / length_of({{times_around(rows)}});
  double each = plan_.nanoseconds_per_row;
  if (each == 0)
    each = kStepPerScan * (ScanCost(reader_, Plan::kPromptRole, times_around(rows)).of_all() + 1) / count;
  const double wanted = std::max({kStepNanoseconds / each, kLeastStepRows, kRowsPerLookedAt * looked_at});
  if (2 * wanted > count) return rows.end;
  return segment.first_row + (first + static_cast<uint64_t>(wanted)) / kBlockRows * kBlockRows;
}

uint64_t Join::step(RowRange rows, uint64_t first_delayed, bool is_long) {
  // Events that look at no others go a block at a time, which is lent and stays in the processor's cache.
  const bool streams =
      !plan_.search().window && plan_.vetoes.empty() && plan_.near.empty() && plan_.classes.empty();
  size_t most = pager_.at_once(streams ? kBlockRows / 2 : kMostPrompts, steps_++);
  std::optional<Members> delayed;
  if (is_long && plan_.search().window) delayed = delayed_first(rows);
  if (delayed) most = std::min(most, prompts_at_once(times_around(rows)));
  TimeSet times = delayed   ? times_of_partners(delayed->events, Plan::kDelayedRole)
                  : is_long ? live_times(reader_, Plan::kPromptRole, times_around(rows))
                            : TimeSet{kAllTime};

  Scan scan(reader_, Plan::kPromptRole, std::move(times), rows);
  if (plan_.search().window) scan.only_near_partners();
  std::optional<LateTests> tests;
  if (is_long && plan_.search().window && !delayed)
    scan.test_only(tests.emplace(reader_, Plan::kPromptRole, times_around(rows), windows_length()).early);
  do {
    Members prompts{.events = in_scope(scan.next(most)), .untested = tests ? tests->late : Filter()};
    if (prompts.events.size() == 0) continue;
    if (!plan_.search().window)
      take_singles(prompts.events);
    else if (delayed)
      pair_up(prompts, within_reach(*delayed, prompts.events, plan_.span()), true);
    else
      pair_up(std::move(prompts), first_delayed);
  } while ((delayed || (streams && !pager_.is_late())) && !scan.done() && pager_.wants(scan.row()) &&
           !is_out_of_time());
  return scan.done() ? rows.end : scan.row();
}

// Their lists should stay in the processor's cache. But a long window's events are listed for each group.
size_t Join::prompts_at_once(Interval times) const {
  const double in_window = reader_.entries(Plan::kPromptRole, times) *
                           plan_.member_shares[Plan::kPromptRole].of_entries *
                           static_cast<double>(plan_.longest_window) / length_of({{times}});
  return static_cast<size_t>(std::clamp<double>(in_window / 2, kPromptsInCache, kMostPrompts));
}

Interval Join::times_around(RowRange rows) const {
  const Timeline::Segment& segment = reader_.segment_at(rows.first);
  const auto index = reader_.footer(segment);
  const auto& blocks = index->layers[0].blocks;
  Interval times{blocks[(rows.first - segment.first_row) / kBlockRows].first_time,
                 shifted(blocks[(rows.end - 1 - segment.first_row) / kBlockRows].last_time, 1)};
  for (const auto [row, time] : index->skims.edges) {
    if (segment.first_row + row <= rows.first) times.start = std::max(times.start, time);
    if (segment.first_row + row >= rows.end) times.end = std::min(times.end, shifted(time, 1));
  }
  // So that no member is looked for beyond the search's reach.
  const std::span scope = reaching(plan_.scope.times_in(plan_.timeline->runs[segment.run]),
                                   segment.stored.first_time, segment.stored.last_time);
  return {std::max({times.start, scope.front().start, segment.stored.first_time}),
          std::min({times.end, scope.back().end, shifted(segment.stored.last_time, 1)})};
}

double Join::expected_events(size_t role, Interval times, double entries) const {
  MemberShare& share = plan_.member_shares[role];
  if (entries >= 1 && share.steps++ % kStepsPerSample == 0) {
    const uint64_t parts = parts_for(static_cast<uint64_t>(entries), kSampleEntries),
                   length = time_between(times.start, times.end) / parts;
    const Nanos start = times.start + static_cast<Nanos>(length * (parts / 2));
    const Events some =
        Scan(reader_, role,
             {{start, std::min(shifted(start, std::min<uint64_t>(length, kMaxOffset) + 1), times.end)}})
            .next(kSampleEntries);
    share.of_entries = std::min(static_cast<double>(some.size() * parts) / entries, 1.0);
  }
  return entries * share.of_entries;
}

std::optional<Members> Join::delayed_first(RowRange& rows) {
  auto later_than = [&](Interval times) {
    TimeSet later;
    for (const auto [low, high] : plan_.stretches)
      extend(later, {shifted(times.start, low), shifted(times.end, high)});
    return later;
  };
  // The times of the delayed events are taken to be like the prompts' own.
  const Interval times = times_around(rows);
  const double spread = length_of(later_than(times)) / length_of({{times}});
  const ScanCost prompts(reader_, Plan::kPromptRole, times), later(reader_, Plan::kDelayedRole, times);
  const double own = expected_events(Plan::kPromptRole, times, prompts.entries()),
               others = spread * expected_events(Plan::kDelayedRole, times, later.entries());
  if (spread * later.of_all() + cost_of_partners(prompts, others) >=
      prompts.of_all() + spread * cost_of_partners(later, own))
    return std::nullopt;
  const double chunks = std::max(spread * later.entries() / kLeadEntries,
                                 others / static_cast<double>(pager_.at_once(kMostPrompts, steps_)));
  rows.end = std::min(rows.end, rows.first + std::max<uint64_t>(parts_for(rows.end - rows.first,
                                                                          static_cast<size_t>(chunks) + 1),
                                                                kBlockRows));

  // The next segment is left alone, unless some prompt's window reaches it.
  TimeSet live;
  const Timeline::Segment& segment = reader_.segment_at(rows.first);
  const Nanos end = shifted(segment.stored.last_time, 1);
  Scan last(reader_, Plan::kPromptRole, {{shifted(end, -plan_.span().high - 1), end}}, rows);
  const bool stays = shifted(times.end, plan_.span().high) >= end && plan_.span().high < kLongestTail &&
                     last.next(1).size() == 0 && last.done();
  for (const auto [start, stop] : later_than(times_around(rows)))
    if (const Interval each{start, stays ? std::min(stop, end) : stop}; each.start < each.end)
      live.append_range(live_times(reader_, Plan::kDelayedRole, each));
  Scan scan(reader_, Plan::kDelayedRole, std::move(live),
            {rows.first, stays ? segment.first_row + segment.rows : UINT64_MAX});
  scan.only_near_partners();
  const LateTests tests(reader_, Plan::kDelayedRole, times, windows_length());
  scan.test_only(tests.early);
  Members delayed{.events = scan.next(kWindowChunk), .untested = tests.late};
  if (!scan.done()) return std::nullopt;
  thin_lead(delayed, Plan::kDelayedRole);
  return delayed;
}

double Join::windows_length() const {
  const SearchSpec& search = plan_.search();
  return static_cast<double>(search.shifts ? search.shifts->all().size() : 1) *
         static_cast<double>(search.window->high - search.window->low + 1);
}

double Join::cost_of_partners(const ScanCost& partners, double members) const {
  const SearchSpec& search = plan_.search();
  const double shifts = search.shifts ? static_cast<double>(search.shifts->all().size()) : 1;
  return members * kPerLead + partners.of_windows(members * shifts, search.window->high - search.window->low);
}

// To spare the scan for partners. Whatever its yield, a sieve is applied to members that would be thinned for
// their pairs anyway: their windows overlap, and they lie in a burst or the last step's had a pair each.
void Join::thin_lead(Members& members, size_t role) const {
  if (members.events.size() == 0 || plan_.thinnings[role].empty()) return;
  const Interval times = hull_of(members.events);
  const auto count = static_cast<double>(members.events.size());
  const bool overlap = count * windows_length() >= length_of({{times}});
  const ScanCost partners(reader_, 1 - role, times);
  const bool is_crowd = overlap && (partners.is_of_burst() || plan_.member_shares[role].pairs_each >= 1);
  const double worth =
      (cost_of_partners(partners, count) + (overlap ? kPerPartner * partners.entries() : 0)) / count;
  if (!overlap && worth < Yield::kUntriedPrice) return;
  std::vector<Sieve> sieves;
  members.add_sieves(role, sieves);
  std::ranges::sort(sieves, {}, &Sieve::price);
  for (const Sieve& sieve : sieves) {
    const size_t before = members.events.size();
    if (before == 0 || (is_crowd ? sieve.cost : sieve.price / count) > worth || !members.needs(sieve))
      continue;
    const auto began = Clock::now();
    members.apply(sieve);
    sieve.yield->note(Clock::now() - began, before, share_gone(before, members.events.size()));
  }
}

std::vector<Offsets> Join::stretches_for(size_t events, Interval times) const {
  const SearchSpec& search = plan_.search();
  if (!search.shifts) return plan_.stretches;
  // Between two shifts, so many events cost as much as a window of its own.
  const uint64_t tolerated = plan_.pair_condition.reach ? 32 : 4;
  const uint64_t spacing =
      std::min<uint64_t>(time_between(times.start, times.end) / (events + 1), kMaxOffset / 32);
  return search.shifts->stretches(*search.window, static_cast<Nanos>(tolerated * spacing));
}

TimeSet Join::times_of_partners(const Events& members, size_t role) const {
  if (members.size() == 0) return {};
  const bool is_back = role == Plan::kDelayedRole;
  auto turned = [&](Offsets each) { return is_back ? Offsets{-each.high, -each.low} : each; };
  const Interval own = hull_of(members), hull{shifted(own.start, turned(plan_.span()).low),
                                              shifted(own.end, turned(plan_.span()).high)};
  std::vector<Offsets> stretches = stretches_for(static_cast<size_t>(reader_.entries(1 - role, own)), own);
  std::ranges::transform(stretches, stretches.begin(), turned);
  const size_t windows = members.size() * stretches.size();
  if (windows <= std::max(members.size(), kMostWindows) && is_worth_seeking(reader_, 1 - role, hull, windows))
    return Windows::of(members.times(), stretches).united();
  TimeSet times;
  for (const auto [low, high] : stretches) times.push_back({shifted(own.start, low), shifted(own.end, high)});
  return united(std::move(times));
}

size_t Join::count_wanted(const Events& prompts, uint64_t delayed) const {
  auto is_wanted = [&](size_t at) { return pager_.wants(prompts.row(at), delayed); };
  return prompts.size() == 0 || is_wanted(prompts.size() - 1) ? prompts.size()
                                                              : count_while(prompts.size(), is_wanted);
}

void Join::take_singles(const Events& singles) {
  for (size_t first = 0; first < singles.size() && pager_.wants(singles.row(first));) {
    if (is_out_of_time()) return pager_.end_before(singles.row(first));
    const size_t count = std::min(batch(), singles.size() - first);
    pager_.page.count(kWindowStepKey, count);
    judge({Subject::kPrompt, count == singles.size() ? singles : singles.part(first, count)}, {});
    first += count;
  }
}

void Join::pair_up(Members prompts, uint64_t first_delayed) {
  thin_lead(prompts, Plan::kPromptRole);
  Scan scan(reader_, Plan::kDelayedRole, times_of_partners(prompts.events, Plan::kPromptRole),
            {first_delayed});
  for (size_t turn = 0; !scan.done();) {
    const size_t wanted = count_wanted(prompts.events, scan.row());
    if (wanted == 0 || shifted(prompts.events.times()[wanted - 1], plan_.span().high) < scan.time()) return;
    if (wanted < prompts.events.size()) prompts.events = prompts.events.part(0, wanted);
    Members delayed{scan.next(pager_.at_once(kWindowChunk, steps_ + turn + 2))};
    if (delayed.events.size() > 0) pair_up(prompts, std::move(delayed), turn++ == 0);
  }
}

void Join::pair_up(Members prompts, Members delayed, bool at_first) {
  const std::array sizes{prompts.events.size(), delayed.events.size()};
  auto note = [&](double pairs) {
    for (const auto [share, size] : std::views::zip(plan_.member_shares, sizes))
      share.pairs_each = pairs / static_cast<double>(size + 1);
  };
  if (pays_to_walk_back(prompts, delayed)) {
    if (!finish_tests(delayed)) return;
    if (const auto matches =
            walk_back(prompts.events, delayed.events, static_cast<size_t>(kPairsWorthThinning) * sizes[0])) {
      note(static_cast<double>(matches->size()));
      return judge_all(prompts.events, delayed.events, *matches, known_of(prompts, delayed), at_first);
    }
  }
  Spans spans = later_events(prompts.events, delayed.events, plan_.span());
  if (!prompts.untested.passes_all() || !delayed.untested.passes_all()) {
    leave_out_loners(prompts.events, delayed.events, spans);
    if (!finish_tests(prompts) || !finish_tests(delayed)) return;
    spans = later_events(prompts.events, delayed.events, plan_.span());
  }
  if (plan_.request.output != SearchOutput::kCutFlow) {
    note(thin_crowds(prompts, delayed, spans));
  } else if (const auto members = static_cast<double>(prompts.events.size() + delayed.events.size());
             !(plan_.thinnings[0].empty() && plan_.thinnings[1].empty()) &&
             tries_in(spans) > kPairsWorthThinning * members) {
    const double pairs = tries_in(spans) * matching_share(prompts.events, delayed.events, spans);
    if (pairs > kPairsWorthThinning * members)
      return pair_up_by_fates(prompts.events, delayed.events, pairs, at_first);
  }
  match_in_groups(prompts.events, delayed.events, std::move(spans), known_of(prompts, delayed), at_first);
}

bool Join::pays_to_walk_back(const Members& prompts, const Members& delayed) const {
  const size_t count = prompts.events.size();
  return plan_.request.output != SearchOutput::kCutFlow && prompts.untested.passes_all() &&
         count >= kPromptsWorthWalkingBack * delayed.events.size() &&
         stretches_for(count, hull_of(prompts.events)).size() == 1;
}

void Join::judge_all(const Events& prompts, const Events& delayed, const Matches& matches, const Known& known,
                     bool at_first) {
  if (judge_.only_counts(known)) return judge_.take_count(std::ssize(matches), known), got_going();
  for (size_t first = 0, end = 0; first < matches.size(); first = end) {
    if (first > 0 && at_first && is_out_of_time())
      pager_.end_before(prompts.row(matches.anchors[first - 1]) + 1);
    if (!pager_.wants(prompts.row(matches.anchors[first]), delayed.row(matches.events[first]))) break;
    const auto wanted = std::ranges::lower_bound(matches.anchors, count_wanted(prompts, 0));
    end = std::min<size_t>(first + batch(), wanted - matches.anchors.begin());
    Tuples pairs(Subject::kPrompt, prompts.take(std::span(matches.anchors).subspan(first, end - first)));
    pairs.add(Subject::kDelayed, delayed.take(std::span(matches.events).subspan(first, end - first)));
    judge(std::move(pairs), known);
  }
  got_going();
}

double Join::tries_in(const Spans& spans) const {
  return static_cast<double>(spans.total()) * windows_length() /
         static_cast<double>(plan_.span().high - plan_.span().low + 1);
}

// One veto often drops all the crowds, as a muon's does its neutrons. The others then see only a few pairs.
double Join::thin_crowds(Members& prompts, Members& delayed, Spans& spans) const {
  const std::array members{&prompts, &delayed};
  double tries = tries_in(spans);
  auto pays = [](double pairs, size_t count) {
    return pairs > kPairsWorthThinning * static_cast<double>(count) + kPairsWorthLook;
  };
  if ((plan_.thinnings[0].empty() && plan_.thinnings[1].empty()) ||
      !pays(tries, std::min(spans.size(), delayed.events.size())))
    return tries;
  leave_out_loners(prompts.events, delayed.events, spans);
  const double share = matching_share(prompts.events, delayed.events, spans);
  const double pairs = tries * share;
  std::vector<Sieve> sieves;
  for (const auto [role, own] : std::views::enumerate(members))
    if (pays(pairs, own->events.size())) own->add_sieves(role, sieves);
  std::ranges::sort(sieves, {}, &Sieve::price);
  for (const Sieve& sieve : sieves) {
    Members& own = *members[sieve.role];
    const size_t count = own.events.size();
    if (!own.needs(sieve) || !pays(tries * share, count)) continue;
    const auto began = Clock::now();
    const double before = tries;
    own.apply(sieve);
    if (own.events.size() < count) {
      spans = later_events(prompts.events, delayed.events, plan_.span());
      leave_out_loners(prompts.events, delayed.events, spans);
      tries = tries_in(spans);
    }
    sieve.yield->note(Clock::now() - began, count, 1 - tries / before);
  }
  return pairs;
}

// The pairs of each fate are taken together, so most need only be counted.
void Join::pair_up_by_fates(const Events& prompts, const Events& delayed, double pairs, bool at_first) {
  const std::vector<Fate> own = fates_of(prompts, Plan::kPromptRole),
                          others = fates_of(delayed, Plan::kDelayedRole);
  std::set<Fate> present(std::from_range, own);
  present.insert_range(others);
  auto those = [](const Events& events, std::span<const Fate> fates, auto compare, Fate fate) {
    return events.take(indices_where(fates.size(), [&](uint32_t at) { return compare(fates[at], fate); }));
  };
  const size_t at_once = parts_for(prompts.size(), static_cast<size_t>(pairs / kMostPairsByFates) + 1);
  for (size_t first = 0; first < prompts.size(); first += at_once) {
    if (at_first && is_out_of_time()) return pager_.end_before(prompts.row(first));
    const Events group = prompts.part(first, std::min(at_once, prompts.size() - first));
    const std::span fates = std::span(own).subspan(first, group.size());
    for (const Fate fate : present) {
      Known known{.dropped_by = fate.verdict == Fate::kDrops ? &plan_.vetoes[fate.veto] : nullptr};
      for (const VetoPlan& veto : plan_.vetoes | std::views::take(fate.veto))
        std::ranges::copy(looks_of(veto), std::back_inserter(known.settled));
      auto take = [&](auto of_prompt, auto of_delayed) {
        const Events some = those(group, fates, of_prompt, fate);
        if (some.size() == 0) return;
        const Events later = those(delayed, others, of_delayed, fate);
        match_in_groups(some, later, later_events(some, later, plan_.span()), known, false);
      };
      take(std::equal_to(), std::greater_equal());
      take(std::greater(), std::equal_to());
    }
    got_going();
  }
}

void Join::match_in_groups(const Events& prompts, const Events& delayed, Spans spans, const Known& known,
                           bool at_first) {
  if (spans.size() == 0) return;
  const std::vector<Offsets> stretches = stretches_for(delayed.size(), hull_of(delayed));
  if (stretches.size() == 1 && spans.size() * delayed.size() <= kMostTriesAtOnce)
    return match(prompts, delayed, std::move(spans), known, at_first);
  for (size_t first = 0, end = 0; first < spans.size(); first = end) {
    const uint64_t row = prompts.row(spans.anchors[first]);
    if (at_first && is_out_of_time()) pager_.end_before(row);
    if (!pager_.wants(row)) return;
    const size_t last = std::min(spans.size(), first + kMostWindows / stretches.size() + 1);
    for (uint64_t tries = 0; end < last && tries < kMostTriesAtOnce;) tries += spans.length(end++);
    auto part = [&](const Indices& all) { return Indices(all.data() + first, all.data() + end); };
    if (stretches.size() == 1) {
      match(prompts, delayed, {part(spans.anchors), part(spans.first), part(spans.end)}, known, at_first);
    } else {
      const Events group = prompts.take(part(spans.anchors));
      match(group, delayed, later_events(group, delayed, stretches), known, at_first);
    }
  }
}

double Join::matching_share(const Events& prompts, const Events& delayed, const Spans& spans) const {
  Indices chosen;
  for (size_t at = 0; at < spans.size(); at += spans.size() / kSamplePrompts + 1) chosen.push_back(at);
  Spans sample = spans.take(chosen);
  for (const auto [first, end] : std::views::zip(sample.first, sample.end))
    first = std::max(first, end - std::min<uint32_t>(end, kSampleTries));
  const uint64_t tries = sample.total();
  Matcher matcher(Tuples(Subject::kPrompt, prompts), delayed, std::move(sample), plan_.pair_condition,
                  Matcher::kJoin);
  return static_cast<double>(matcher.count_all() + 1) / static_cast<double>(tries + 1);
}

void Join::match(const Events& events, const Events& delayed, Spans spans, const Known& known,
                 bool at_first) {
  const Tuples prompts(Subject::kPrompt, events);
  const bool is_flow = plan_.request.output == SearchOutput::kCutFlow;
  Spans in_window = is_flow ? spans : Spans();
  Matcher matcher(prompts, delayed, std::move(spans), plan_.pair_condition, Matcher::kJoin);
  if (judge_.only_counts(known)) judge_.take_count(matcher.count_all(), known);
  while (!matcher.done()) {
    if (const Matches matches = matcher.next(batch()); matches.size() > 0) {
      judge(joined(prompts, delayed, matches, Subject::kDelayed), known);
      if (!pager_.wants(events.row(matches.anchors.back()), delayed.row(matches.events.back()))) break;
    }
    if (matcher.done()) break;
    if (at_first && is_out_of_time()) pager_.end_before(events.row(matcher.anchor()) + 1);
    matcher.stop_at(count_wanted(events, 0));
  }
  got_going();
  if (!is_flow) return;
  in_window = in_window.take(all_below(std::ranges::lower_bound(in_window.anchors, count_wanted(events, 0)) -
                                       in_window.anchors.begin()));
  pager_.page.count(window_step_key(plan_.search()), pairs_in_window(events, delayed, in_window));
}

size_t Join::batch() {
  return parts_for(pager_.at_once(plan_.at_once(std::max<size_t>(plan_.batch, kSmallestBatch)), batches_++),
                   plan_.most_shifts_of_pair);
}

void Join::judge(Tuples pairs, const Known& known) {
  const auto began = Clock::now();
  const size_t size = pairs.size();
  judge_.take(std::move(pairs), known);
  const auto now = Clock::now();
  if (now - began < kQuickBatch)
    plan_.batch = std::clamp(16 * size, plan_.batch.load(), kLargestBatch);
  else if (now - began > kSlowBatch)
    plan_.batch = size / 4;
  got_going();
}

void Join::got_going() {
  if (!leeway_) leeway_ = began_ + kWorkPerStart * (Clock::now() - began_);
}

bool Join::is_out_of_time() const { return leeway_ && pager_.is_late() && Clock::now() >= *leeway_; }

}  // namespace corrow
