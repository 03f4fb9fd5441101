#include "search/coarse/pass.h"

#include "search/coarse/looks.h"
#include "search/coarse/skim_choice.h"
#include "search/exact/events.h"
#include "search/look_room.h"

namespace corrow::coarse {
namespace {

using expr::Subject;

constexpr size_t kMostWordsFound = 1 << 16;
constexpr size_t kWordsAtOnce = 512;
constexpr size_t kWindowsAhead = 8;
// Looking around an event costs about as much as listing so many.
constexpr size_t kEventsPerLookup = 4;
// For Pass::spend(): what costs as much as one test.
constexpr size_t kSiftedPerTest = 16;
// Reading the sketch costs as much as the exact values of one row in so many. Finding a time among those
// costs as much as so many rows.
constexpr double kLeastListedShare = 16;
constexpr double kRowsPerLookup = 256;
// Reading one row's exact values costs as much as reading so many rows' fine times from the sketch.
constexpr size_t kRowsPerExactRead = 2048;

// Halves a word of that length until its parts are shorter than `spacing`, and keeps the lowest bit of each.
Mask spread(Mask mask, uint64_t length, uint64_t spacing) {
  Mask lowest = 1;
  size_t bits = kWordEntries;
  for (; length >= spacing && bits > 1; length /= 2) lowest |= lowest << (bits /= 2);
  return mask & ~((mask | lowest << (bits - 1)) - lowest);
}

}  // namespace

Pass::Pass(const corrow::Plan& exact, const Timeline::Segment& segment, Sketch& sketch, SegmentCache& cache,
           std::function<void()> pause_point)
    : exact_(exact),
      plan_(*exact.coarse),
      segment_(segment),
      cache_(cache),
      pause_point_(std::move(pause_point)),
      bounds_(exact, segment, sketch),
      sieves_(plan_.filters.size()),
      selections_(2 * plan_.filters.size()) {
  const auto& segments = exact.timeline->segments;
  const size_t index = exact.timeline->segment_of(segment.first_row);
  if (index > 0) alone_.low = shifted(segments[index - 1].stored.last_time, 1);
  if (index + 1 < segments.size()) alone_.high = shifted(segments[index + 1].stored.first_time, -1);
}

Sieve& Pass::sieve(size_t filter) {
  if (filter >= sieves_.size()) filter -= sieves_.size();
  return sieves_[filter] ? *sieves_[filter] : sieves_[filter].emplace(plan_.filters[filter], bounds_);
}

const Skim* Pass::list_of(size_t filter) { return choose_list(*this, filter); }

const Skim* Pass::pair_skim() {
  if (!pair_skim_) pair_skim_ = choose_pair_skim(*this);
  return *pair_skim_;
}

size_t Pass::beside(size_t filter) {
  const Skim* const list = list_of(filter);
  const bool has_them = sieve(filter).rarity() >= pair_skim()->least_around();
  return !has_them || (list && list->rows < pair_skim()->rows) ? filter : sieves_.size() + filter;
}

std::unique_ptr<Selection> Pass::select(size_t filter, const Skim* skim) {
  Layer& layer = sketch().layer(skim);
  return std::make_unique<Selection>(sieve(filter), layer, segment_.rows,
                                     layer.is_whole() ? cache_.sketch_rows : cache_.skim_rows);
}

Verdicts Pass::in_class(size_t index, const Entries& events, Indices among) {
  if (!exact_.classes[index].is_nested) return judge_class(index, events, std::move(among));
  spend(1 + among.size() / kSiftedPerTest);
  std::vector<uint64_t> rows(among.size());
  for (size_t at = 0; at < among.size(); ++at) rows[at] = events[among[at]].row();
  const std::vector<uint8_t> known = class_memo_.verdicts(index, rows, [&](Indices unknown) {
    for (uint32_t& at : unknown) at = among[at];
    const Verdicts all = judge_class(index, events, unknown);
    std::vector<uint8_t> judged(unknown.size());
    for (size_t at = 0; at < unknown.size(); ++at) judged[at] = all[unknown[at]];
    return judged;
  });
  Verdicts verdicts(events.size(), kNo);
  for (size_t at = 0; at < among.size(); ++at) verdicts[among[at]] = static_cast<Verdict>(known[at]);
  return verdicts;
}

Verdicts Pass::judge_class(size_t index, const Entries& events, Indices among) {
  const Class& plan = plan_.classes[index];
  Verdicts verdicts(events.size(), kNo);
  if (among.empty()) return verdicts;
  for (const uint32_t each : among) verdicts[each] = cramped_ ? kMaybe : kYes;
  if (cramped_) return verdicts;
  sift(plan.events, events, among, verdicts);
  // What is remembered of a nested class must be true of any event.
  const Verdicts seen =
      sees(*this, plan.look, {.event = &events, .for_all = exact_.classes[index].is_nested}, among);
  for (size_t at = 0; at < among.size(); ++at) verdicts[among[at]] = std::min(verdicts[among[at]], seen[at]);
  return verdicts;
}

void Pass::sift(const Sieve& sieve, const Entries& events, Indices& among, Verdicts& verdicts) {
  spend(1 + events.size() / kSiftedPerTest);
  sieve.lower(events, among, verdicts.data());
  drop(among, verdicts);
  for (const Sieve::Term& term : sieve.rest()) {
    const Indices open = term.doubtful(events, among);
    Cases cases{open.size()};
    cases[Subject::kEvent] = {events.layer, events.entries.data(), open.data()};
    const Verdicts own = judge(*term.formula, cases);
    for (size_t at = 0; at < open.size(); ++at) verdicts[open[at]] = std::min(verdicts[open[at]], own[at]);
    if (std::ranges::contains(own, kNo)) drop(among, verdicts);
  }
  for (const std::vector<Sieve>& options : sieve.choices()) {
    Verdicts any(events.size(), kNo), own(events.size());
    Indices open = among;
    for (const Sieve& option : options) {
      Indices passing = open;
      for (const uint32_t index : open) own[index] = kYes;
      sift(option, events, passing, own);
      for (const uint32_t index : passing) any[index] = std::max(any[index], own[index]);
      drop(open, any, kYes);
    }
    for (const uint32_t index : among) verdicts[index] = std::min(verdicts[index], any[index]);
    drop(among, verdicts);
  }
  for (const auto& [which, negated] : sieve.classes()) {
    const Verdicts own = in_class(which, events, among);
    for (const uint32_t index : among)
      verdicts[index] = std::min(verdicts[index], negated ? negation(own[index]) : own[index]);
    drop(among, verdicts);
  }
}

double Pass::expected(size_t filter, Interval times) {
  Selection& among = selection(filter);
  if (among.size() == 0) return 0;
  const size_t last = among.word_at(times.end), words = last + 1 - std::min(last, among.word_at(times.start));
  return static_cast<double>(words * kWordEntries) *
         std::min(among.sieve().most_rows(), among.layer().size()) / among.layer().size();
}

// A class that needs a rare event beside it, such as a muon, has members only at the times around those.
std::optional<TimeSet> Pass::narrowed_by_class(size_t filter, std::span<const Interval> times) {
  for (const auto& [index, negated] : sieve(filter).classes()) {
    const Look& look = plan_.classes[index].look;
    if (negated || size_t{sieve(look.filter).most_rows()} * kEventsPerLookup > sieve(filter).most_rows())
      continue;
    TimeSet reached;
    for (const Interval& each : times)
      extend(reached, {shifted(each.start, look.from.offset), shifted(each.end, look.to.offset)});
    const Found others = find(look.filter, reached, kMostFound);
    // Beyond these, events may lie that it has not found.
    const Moment seen{alone_.low, std::min(alone_.high, shifted(others.until, -1))};
    std::vector<Interval> possible{{kAllTime.start, shifted(seen.low, -look.from.offset)}};
    for (const Moment& other : others.times)
      possible.push_back({shifted(other.low, -look.to.offset), shifted(other.high, 1 - look.from.offset)});
    possible.push_back({shifted(seen.high, 1 - look.to.offset), kAllTime.end});
    return common_times(times, united(std::move(possible)));
  }
  return std::nullopt;
}

Pass::Found Pass::find(size_t filter, std::span<const Interval> times, size_t most, uint32_t first,
                       uint32_t end, Nanos spacing) {
  Selection& among = selection(filter);
  end = std::min(end, among.size());
  Found found{{&among.layer()}, {}, end};
  if (first >= end || times.empty()) return found;
  const std::optional<TimeSet> narrowed = narrowed_by_class(filter, times);
  const size_t wanted = most;
  most = std::min(wanted, room_for_look(held_));
  const Ticks& ticks = among.layer().ticks();
  Indices& entries = found.entries;
  size_t count = 0, words = 0;
  uint32_t next = first;  // No entry before it is still to come.
  if (narrowed) times = *narrowed;
  std::array<size_t, kWindowsAhead> words_ahead{};
  size_t fetched = 0, fetched_word = times.empty() ? 0 : among.word_at(times.front().start);
  for (size_t index = 0; index < times.size(); ++index) {
    // Scattered windows would each wait for memory several times in turn.
    for (; fetched < std::min(index + kWindowsAhead, times.size()); ++fetched) {
      fetched_word = ticks.word_at(times[fetched].start, fetched_word);
      ticks.prefetch(fetched_word);
      among.sieve().prefetch(among.layer(), fetched_word);
      words_ahead[fetched % kWindowsAhead] = fetched_word;
    }
    const auto [start, stop] = times[index];
    const size_t start_word = words_ahead[index % kWindowsAhead];
    const size_t first_word = std::max<size_t>(start_word, next / kWordEntries);
    size_t end_word = ticks.word_at(stop, start_word);
    while (end_word < among.words() && ticks.start_of(end_word) < stop) ++end_word;
    end_word = std::min(end_word, parts_for(end, kWordEntries));
    for (size_t word = first_word; word < end_word;) {
      if (count >= most || words > kMostWordsFound) {
        found.end = std::max<uint32_t>(word * kWordEntries, next);
        found.until = ticks[std::min(found.end, end - 1)].low;
        break;
      }
      const std::span<const Mask> masks = among.masks(word, std::min(end_word, word + kWordsAtOnce));
      words += masks.size();
      spend(masks.size() / kSiftedPerTest);
      for (const Mask all : masks) {
        const uint32_t base = word++ * kWordEntries;
        if (all == 0) continue;
        Mask mask = all & bits_from(next - std::min(next, base)) & bits_below(end - base);
        if (word - 1 == first_word) mask &= bits_from(ticks.count_before(word - 1, start));
        if (word == end_word && mask != 0) mask &= bits_below(ticks.count_up_to(word - 1, stop - 1));
        if (mask == 0) continue;
        if (spacing > 0 && word < ticks.words())
          mask = spread(mask, time_between(ticks.start_of(word - 1), ticks.start_of(word)), spacing);
        if (entries.size() < count + kWordEntries + kBitsAtOnce)
          entries.resize(2 * count + kWordEntries + kBitsAtOnce);
        count = append_bits(mask, base, &entries[count]) - entries.data();
        next = entries[count - 1] + 1;
        if (count >= most) break;
      }
    }
    if (found.until != kAllTime.end) break;
  }
  entries.resize(count);
  cramped_ |= count >= most && most < wanted;
  held_ += count;
  found.held = {&held_, Release{count}};
  found.find_times();
  found.verdicts.assign(count, kYes);
  Indices kept = all_below(count);
  sift(filter, found, kept, found.verdicts);
  if (kept.size() == count) return found;
  for (size_t at = 0; at < kept.size(); ++at) {
    entries[at] = entries[kept[at]];
    found.times[at] = found.times[kept[at]];
    found.verdicts[at] = found.verdicts[kept[at]];
  }
  entries.resize(kept.size()), found.times.resize(kept.size()), found.verdicts.resize(kept.size());
  return found;
}

bool Pass::is_worth_listing(size_t role, std::span<const Interval> times, uint32_t rows) {
  if (selections_[role] || list_of(role) || sketch().skims().all.empty() || sketch().is_warm()) return true;
  const SegmentInfo& stored = segment_.stored;
  const double rate =
      stored.rows / (static_cast<double>(time_between(stored.first_time, stored.last_time)) + 1);
  double wanted = 0;
  for (const auto& [start, end] : times)
    wanted += kRowsPerLookup + rate * static_cast<double>(time_between(start, end));
  return std::min<double>(wanted, rows) * kLeastListedShare >= stored.rows;
}

Pass::Listing Pass::list(size_t role, std::span<const Interval> times, uint32_t first, uint32_t end) {
  Selection& among = selection(role);
  if (among.size() == 0) return {.end = end};
  Layer& layer = among.layer();
  const uint32_t last = std::min(layer.entry_from(end), among.size());
  Found found = find(role, times, kBlockRows - kWordEntries, layer.entry_from(first), last);
  listed_ += layer.is_whole() * found.size();
  KnownValues values;
  if (found.size() > 0 && exact_.request.output == SearchOutput::kLiveTime)
    values = known_values(exact_, bounds_, found, {kTimeColumn});
  else if (found.size() > 0 && (!layer.is_whole() || listed_ * kRowsPerExactRead >= layer.size()))
    values = known_values(exact_, bounds_, found, exact_.roles[role].columns);
  Listing listed{std::move(found.entries), std::move(found.verdicts), end, kAllTime.start, std::move(values)};
  if (found.end < last) listed.end = layer.row(found.end), listed.time = found.until;
  for (uint32_t& entry : listed.rows) entry = layer.row(entry);
  return listed;
}

}  // namespace corrow::coarse
