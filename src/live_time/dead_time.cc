#include "live_time/dead_time.h"

#include <algorithm>
#include <list>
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

// The searches of a sweep, such as one for each part of a detector, mostly have the same vetoing events.
class SharedScans {
 public:
  // Visits the events of the look's role, a chunk at a time.
  static void for_each_chunk(Reader& reader, const Look& look, const TimeSet& times,
                             const std::function<void(const Events&)>& visit) {
    if (!reader.common || look.where.reads(expr::Source::kClass)) {
      for (Scan scan(reader, look.role, times); !scan.done();) visit(scan.next(kWindowChunk));
      return;
    }
    if (!reader.common->has_value()) *reader.common = std::make_shared<SharedScans>();
    std::any_cast<std::shared_ptr<SharedScans>>(*reader.common)->visit_all(reader, look.role, times, visit);
  }

 private:
  static constexpr size_t kMostEvents = 1 << 20;

  struct Kept {
    Kept(Reader& outer, size_t role, TimeSet times)
        : reader(outer.plan(), outer), role(role), times(std::move(times)) {}
    Reader reader;
    size_t role;
    TimeSet times;
    std::vector<Events> chunks;
  };

  void visit_all(Reader& reader, size_t role, const TimeSet& times,
                 const std::function<void(const Events&)>& visit) {
    const Plan& plan = reader.plan();
    const auto known = std::ranges::find_if(kept_, [&](const Kept& each) {
      const Plan& other = each.reader.plan();
      return each.times == times && is_same(other.roles[each.role].cut, plan.roles[role].cut) &&
             other.schema() == plan.schema();
    });
    if (known != kept_.end()) return void(std::ranges::for_each(known->chunks, visit));
    Kept& own = kept_.emplace_back(reader, role, times);
    for (Scan scan(own.reader, role, times); !scan.done();) {
      visit(own.chunks.emplace_back(scan.next(kWindowChunk)));
      events_ += own.chunks.back().size();
      if (events_ > kMostEvents) own.chunks.clear();
    }
    if (events_ > kMostEvents) kept_.pop_back();
  }

  std::list<Kept> kept_;
  size_t events_ = 0;
};

// Adds the prompt times whose window holds one of the later `events`. Whether two overlap is a coin toss, so
// it does not branch on that.
void add_dead(TimeSet& dead, std::span<const Nanos> events, Offsets window) {
  auto around = [&](Nanos time) {
    return Interval{shifted(time, -window.high), shifted(time, 1 - window.low)};
  };
  if (dead.empty()) {
    dead.reserve(events.size());
    dead.push_back(around(events.front()));
  }
  std::array<Interval, 257> some{};  // The first goes on from those before.
  for (const auto part : events | std::views::chunk(some.size() - 1)) {
    some[0] = dead.back();
    size_t last = 0;
    for (Nanos end = some[0].end; const Nanos time : part) {
      const Interval own = around(time);
      some[last + 1].start = own.start;
      last += own.start > end;
      some[last].end = end = own.end;
    }
    dead.pop_back();
    dead.append_range(std::span(some).first(last + 1));
  }
}

// The union of a short set and a long one, whose intervals between those are copied in bulk.
TimeSet either_time(const TimeSet& few, const TimeSet& many) {
  TimeSet both;
  both.reserve(few.size() + many.size());
  auto next = many.begin();
  auto add_up_to = [&](Nanos start) {
    for (; next != many.end() && !both.empty() && next->start <= both.back().end; ++next)
      both.back().end = std::max(both.back().end, next->end);
    const auto end = std::find_if(next, many.end(), [&](Interval each) { return each.start > start; });
    both.insert(both.end(), std::exchange(next, end), end);
  };
  for (const Interval each : few) {
    add_up_to(each.start);
    extend(both, each);
  }
  add_up_to(kAllTime.end);
  return both;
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
    SharedScans::for_each_chunk(reader, *look, united(std::move(reached)), [&](const Events& chunk) {
      if (chunk.size() == 0) return;
      std::span<const Nanos> seen = chunk.times();
      std::optional<Events> passed;
      if (const auto& condition = look->condition.program)
        seen = passed.emplace(chunk.take(Tuples(Subject::kEvent, chunk).select(*condition))).times();
      for (auto [each, window] : std::views::zip(own, windows))
        if (!seen.empty()) add_dead(each, seen, window);
    });
  }
  std::vector<TimeSet> answers;
  for (Question question : questions_) {
    std::ranges::sort(question, {}, [&](auto each) { return dead[each.first][each.second].size(); });
    TimeSet& all = answers.emplace_back();
    for (const auto& [kind, window] : question) all = either_time(all, dead[kind][window]);
  }
  return answers;
}

}  // namespace corrow
