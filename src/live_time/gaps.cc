#include "live_time/gaps.h"

#include "expr/analysis.h"

namespace corrow {

Gaps::Gaps(const Detector& detector, const Timeline& timeline, TimeSet times, const Json& request,
           const Ask& ask)
    : detector_(detector), timeline_(timeline), times_(std::move(times)) {
  const Nanos longest_gap = detector.quality->longest_gap.value();
  const std::vector<uint32_t> runs = runs_with(timeline, times_);
  const TimeSet recorded = recorded_in(timeline, runs);
  const CensusSpec spec{{{.parts = detector.names}}};
  Hearing hearing = std::move(take_census(spec, runs, longest_gap, request, timeline, ask).front());
  labels_.assign_range(hearing | std::views::keys);
  limits_ = gap_limits(detector, hearing, recorded);
  if (const Nanos least = std::ranges::min(limits_); least < longest_gap)
    hearing = std::move(take_census(spec, runs, least, request, timeline, ask).front());
  for (const auto& [label, limit] : std::views::zip(detector.labels, limits_)) hearing[label].limit = limit;
  list_long_gaps(spec, {&hearing, 1}, request, timeline, ask);
  for (size_t part = 0; part < detector.labels.size(); ++part) {
    const TimeSet open = detector.undeclared(recorded, part);
    for (const Interval& each : silences_of(hearing[detector.labels[part]], open, common_times(open, times_)))
      all_.push_back({part, each});
  }
}

void Gaps::require_listed(const Need& member) const {
  std::vector<Label> others = labels_;
  std::erase_if(others, [&](const Label& label) { return detector_.quality->part_with(label).has_value(); });
  if (others.empty()) return;
  for (const auto& [label, is_allowed] :
       std::views::zip(others, allowed_by(member.cut, *detector_.quality, others))) {
    if (const auto lacking = std::ranges::find(label, kNoValue); lacking != label.end()) {
      const std::string& column = detector_.names[lacking - label.begin()];
      if (expr::can_pass(member.cut, {{expr::Input::column(column), {.nan = true}}}))
        fail(Fault::kInput,
             "live time: some events have no `{0}`, so they lie in no part. Add `not isnan({0})` to `{1}`.",
             column, member.name);
    } else if (is_allowed) {
      std::vector<Label> all = detector_.labels;
      all.append_range(others);
      fail(Fault::kInput,
           "live time: there are events in {}, which `quality` does not list. Leave them out by a cut in "
           "`{}`, or list every part:{}",
           detector_.text_of(label), member.name, as_parts(detector_.names, all));
    }
  }
}

void Gaps::require_none(std::span<const Watch> needs) const {
  for (const Watch& need : needs)
    if (need.member && !need.table) require_listed(need);
  if (all_.empty()) return;
  std::string scan =
      std::format(R"(corrow quality scan --longest-gap "{} ns")", detector_.quality->longest_gap.value());
  if (detector_.has_parts())
    scan += " --parts " + std::string(std::from_range, detector_.names | std::views::join_with(','));
  const std::string others =
      all_.size() > kMostListed
          ? std::format("These are {} of {} such gaps, and `{} --quality OLD -o NEW` writes them all. ",
                        kMostListed, all_.size(), scan)
          : "";
  const auto& [part, times] = all_[0];
  const Nanos limit = limits_[part.value()];
  fail(Fault::kInput,
       "live time: {} has no event {}, which {} longer than `longest_gap`{}. {}If it was off, add the lines "
       "below to `quality`. If it was live, add them with [[quiet]] for [[off]], or make `longest_gap` "
       "longer.\n{}",
       detector_.text_of(detector_.labels[part.value()]), when(times, timeline_),
       times.end - times.start > limit ? "is" : "is part of a gap",
       limit < detector_.quality->longest_gap ? " allows so busy a part" : "", others,
       as_off(detector_, all_));
}

void require_longest_gap(const SearchSpec& search, std::string_view output) {
  if (!search.quality || !search.quality->longest_gap)
    fail(
        Fault::kInput,
        "{}: this needs a `quality` that says how long a working detector may go without an event. Give "
        "quality={{\"longest_gap\": \"2 s\"}}, or a file (--quality) with the line below. A good value is 40 "
        "times the mean gap between the events of the quietest part.\n\nlongest_gap = \"2 s\"\n",
        output);
}

void require_decided(const SearchSpec& search) {
  if (search.quality && !search.quality->undecided.empty())
    fail(Fault::kInput,
         "live time: `quality` has gaps that are undecided. Rename each [[undecided]] to [[off]] if the "
         "detector was off, or to [[quiet]] if it was live.");
}

}  // namespace corrow
