#include "live_time/dead_time.h"

#include <algorithm>
#include <map>

#include "live_time/probes.h"
#include "search/pipeline/scan.h"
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

}  // namespace

size_t DeadTime::ask(const Plan& plan, std::span<const Look* const> looks, Offsets dt) {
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
      Tuples events(Subject::kEvent, scan.next(kWindowChunk));
      if (look->condition.program) events = events.take(events.select(*look->condition.program));
      if (events.size() == 0) continue;
      for (auto [each, window] : std::views::zip(own, windows))
        for (const Nanos time : events[Subject::kEvent].times())
          extend(each, {shifted(time, -window.high), shifted(time, 1 - window.low)});
    }
  }
  std::vector<TimeSet> answers;
  for (const Question& question : questions_) {
    TimeSet& all = answers.emplace_back();
    for (const auto& [kind, window] : question) {
      std::vector<Interval> both(all.size() + dead[kind][window].size());
      std::ranges::merge(all, dead[kind][window], both.begin(), {}, &Interval::start, &Interval::start);
      all = united(std::move(both));
    }
  }
  return answers;
}

}  // namespace corrow
