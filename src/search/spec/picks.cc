#include "search/spec/picks.h"

#include <algorithm>
#include <cmath>

#include "expr/estimate.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Op;
using Box = Picks::Box;
using Boxes = std::vector<Box>;

// Beyond so many, a part of a cut is taken to pass everything.
constexpr size_t kMostBoxes = 4 * expr::kMaxNodes;

std::optional<Numbers> common(Numbers a, Numbers b) {
  const Numbers both{std::max(a.first, b.first), std::min(a.last, b.last)};
  return both.first <= both.last ? std::optional(both) : std::nullopt;
}

// Joins `next`, which starts no earlier, to `last` if they overlap or touch.
bool join(Numbers& last, Numbers next) {
  if (next.first > last.last && next.first - 1 != last.last) return false;
  last.last = std::max(last.last, next.last);
  return true;
}

Boxes boxes_of_test(const Expression& test) {
  const std::vector<expr::Input> inputs = test.inputs();
  if (inputs.size() != 1 ||
      (inputs[0] != expr::Input::column("run") && inputs[0] != expr::Input::column("event")))
    return {Box{}};
  std::vector<expr::Range> ranges = implied(test, inputs[0]).ranges;
  if (ranges == std::vector{expr::Range{}})
    ranges = {proved_values(test, inputs[0], {{inputs[0], expr::ValueSet::between(0, 0x1p64)}}).range};
  auto whole = [](double value) {
    return value >= 0x1p64 ? UINT64_MAX : static_cast<uint64_t>(std::max(value, 0.0));
  };
  Boxes boxes;
  for (const auto& [low, high] : ranges) {
    Box box;
    Numbers& own = inputs[0].name == "run" ? box.runs : box.events;
    if (const auto numbers = common(own, {whole(std::ceil(low)), whole(high)}); numbers && high >= 0)
      own = *numbers, boxes.push_back(box);
  }
  return boxes;
}

Boxes common(const Boxes& left, const Boxes& right) {
  if (left.size() * right.size() > kMostBoxes) return left;
  Boxes boxes;
  for (const Box& a : left)
    for (const Box& b : right)
      if (const auto runs = common(a.runs, b.runs), events = common(a.events, b.events); runs && events)
        boxes.push_back({*runs, *events});
  return boxes;
}

// They hold every event for which `cut` has that outcome.
Boxes boxes_of(const Expression& cut, bool outcome) {
  const expr::Node& node = cut.root();
  if (node.op == Op::kNot) return boxes_of(Expression(node.operands[0]), !outcome);
  if (node.op != Op::kAnd && node.op != Op::kOr) return boxes_of_test(outcome ? cut : cut.negated());
  const bool needs_all = (node.op == Op::kAnd) == outcome;
  Boxes boxes(needs_all ? 1 : 0);
  for (const expr::NodePtr& operand : node.operands) {
    const Boxes own = boxes_of(Expression(operand), outcome);
    if (needs_all)
      boxes = common(boxes, own);
    else if (std::ranges::contains(own, Box{}) || boxes.size() > kMostBoxes)
      return {Box{}};
    else
      boxes.append_range(own);
  }
  return boxes;
}

}  // namespace

Picks::Picks(const std::optional<std::vector<EventId>>& events, const Expression& cut) : of_several_() {
  auto add = [&](const Box& box) {
    if (box.runs.first != box.runs.last)
      of_several_.push_back(box);
    else if (of_one_run_.empty() || of_one_run_.back().runs != box.runs ||
             !join(of_one_run_.back().events, box.events))
      of_one_run_.push_back(box);
  };
  if (events) {
    for (const auto& [run, event] : *events) add({{run, run}, {event, event}});
    return;
  }
  Boxes boxes = boxes_of(cut, true);
  std::ranges::sort(boxes);
  std::ranges::for_each(boxes, add);
}

std::span<const Box> Picks::of_run(uint32_t run, Numbers among) const {
  const auto first = std::ranges::partition_point(of_one_run_, [&](const Box& box) {
    return std::pair(box.runs.first, box.events.last) < std::pair<uint64_t, uint64_t>(run, among.first);
  });
  return {first, std::partition_point(first, of_one_run_.end(), [&](const Box& box) {
            return box.runs.first == run && box.events.first <= among.last;
          })};
}

bool Picks::any_within(uint32_t run, Numbers among) const {
  return !of_run(run, among).empty() || std::ranges::any_of(of_several_, [&](const Box& box) {
    return common(box.runs, {run, run}) && common(box.events, among);
  });
}

std::vector<Numbers> Picks::within(uint32_t run, Numbers among) const {
  std::vector<Numbers> all, joined;
  for (const std::span<const Box> boxes : {of_run(run, among), std::span(of_several_)})
    for (const Box& box : boxes)
      if (const auto events = common(box.events, among); events && common(box.runs, {run, run}))
        all.push_back(*events);
  if (!std::ranges::is_sorted(all)) std::ranges::sort(all);
  for (const Numbers& each : all)
    if (joined.empty() || !join(joined.back(), each)) joined.push_back(each);
  return joined;
}

}  // namespace corrow
