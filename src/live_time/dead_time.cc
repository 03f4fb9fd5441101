#include "live_time/dead_time.h"

#include <algorithm>
#include <map>

#include "live_time/probes.h"
#include "search/exact/scan.h"
#include "search/spec/implication.h"

namespace corrow {
namespace {

using expr::Subject;

bool see_the_same(const Plan& plan, const Look& one, const Look& other) {
  auto equal = [classes = Classes(plan.search().classes)](const expr::Expression& a,
                                                          const expr::Expression& b) {
    return implies(a, classes, b, classes) && implies(b, classes, a, classes);
  };
  return equal(plan.roles[one.role].cut, plan.roles[other.role].cut) && equal(one.where, other.where);
}

template <class T>
size_t index_added(std::vector<T>& all, const T& item) {
  const size_t index = std::ranges::find(all, item) - all.begin();
  if (index == all.size()) all.push_back(item);
  return index;
}

// Adds the prompt times from which `events` lie in `window`. Whether two of those touch is too hard to
// predict for a branch.
void add_dead(TimeSet& dead, std::span<const Nanos> events, Offsets window) {
  auto of = [&](Nanos time) { return Interval{shifted(time, -window.high), shifted(time, 1 - window.low)}; };
  if (dead.empty()) dead.push_back(of(events.front()));
  size_t last = dead.size() - 1;
  Nanos end = dead.back().end;
  dead.resize(dead.size() + events.size() + 1);
  for (Nanos time : events) {
    const Interval own = of(time);
    dead[last + 1].start = own.start;
    last += own.start > end;
    dead[last].end = end = own.end;
  }
  dead.resize(last + 1);
}

TimeSet either(const TimeSet& one, const TimeSet& other) {
  if (one.empty() || other.empty()) return one.empty() ? other : one;
  TimeSet all(one.size() + other.size() + 1);
  all[0].start = std::min(one.front().start, other.front().start);
  size_t last = 0;
  Nanos end = all[0].start;
  auto add = [&](Interval own) {
    all[last + 1].start = own.start;
    last += own.start > end;
    all[last].end = end = std::max(end, own.end);
  };
  auto next = other.begin();
  for (const Interval& own : one) {
    for (; next != other.end() && next->start < own.start; ++next) add(*next);
    add(own);
  }
  std::for_each(next, other.end(), add);
  all.resize(last + 1);
  return all;
}

}  // namespace

size_t DeadTime::ask(const Plan& plan, std::span<const Look* const> looks, Nanos dt) {
  std::map<size_t, std::vector<Interval>> by_kind;
  for (const Look* look : looks) {
    const Offsets window = window_from_prompt(*look, dt);
    if (window.low > window.high) continue;
    auto kind =
        std::ranges::find_if(kinds_, [&](const Kind& each) { return see_the_same(plan, *each.look, *look); });
    if (kind == kinds_.end()) kind = kinds_.insert(kind, {look});
    by_kind[kind - kinds_.begin()].push_back({window.low, window.high + 1});
  }
  Question question;
  for (auto& [kind, windows] : by_kind)
    for (const auto& [low, end] : united(std::move(windows)))
      question.emplace_back(kind, index_added(kinds_[kind].windows, {low, end - 1}));
  return index_added(questions_, question);
}

std::vector<TimeSet> DeadTime::answers(Reader& reader, const TimeSet& times) const {
  std::vector<std::vector<TimeSet>> dead;
  for (const auto& [look, windows] : kinds_) {
    std::vector<Interval> reached;
    for (const auto& [low, high] : windows)
      for (const auto& [start, end] : times) reached.push_back({shifted(start, low), shifted(end, high)});
    std::vector<TimeSet>& own = dead.emplace_back(windows.size());
    for (Scan scan(reader, look->role, united(std::move(reached))); !scan.done();) {
      const Reader::Scope scope(reader);
      Tuples events(Subject::kEvent, scan.next(kWindowChunk));
      if (look->condition.program) events = events.take(events.select(*look->condition.program));
      if (events.size() == 0) continue;
      for (auto [each, window] : std::views::zip(own, windows))
        add_dead(each, events[Subject::kEvent].times(), window);
    }
  }
  std::vector<TimeSet> answers;
  for (const Question& question : questions_) {
    std::vector<const TimeSet*> parts;
    for (const auto& [kind, window] : question) parts.push_back(&dead[kind][window]);
    std::ranges::sort(parts, {}, &TimeSet::size);
    TimeSet& all = answers.emplace_back();
    for (const TimeSet* part : parts) all = either(all, *part);
  }
  return answers;
}

}  // namespace corrow
