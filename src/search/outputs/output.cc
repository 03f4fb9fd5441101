#include "search/outputs/output.h"

#include "search/pipeline/event_checks.h"
#include "search/pipeline/pairs.h"
#include "search/pipeline/prompt_rows.h"

namespace corrow {
namespace {

class CutFlow : public Output {
 public:
  explicit CutFlow(const SearchSpec& search) {
    steps_.emplace_back(search.window ? "window" : "prompt", window_step_key(search));
    if (!search.where.passes_everything()) steps_.emplace_back("where", kWhereStepKey);
    const size_t places = search.shifts ? 2 : 1;
    for (size_t veto = places - 1; veto < search.vetoes.size(); veto += places)
      steps_.emplace_back(search.vetoes[veto].name, kFirstVetoStepKey + veto);
  }

  void report(const Tally& total, Json& report) const override {
    for (const auto& [name, key] : steps_)
      report["cut_flow"].push_back({{"step", name}, {"count", total.at(key)}});
  }

 private:
  std::vector<std::pair<std::string, uint64_t>> steps_;
};

}  // namespace

const Schema& Output::schema() const {
  static const Schema kNone;
  return kNone;
}

bool Output::has_work(const Plan& plan, const Timeline::Segment& segment) const {
  return may_hold_prompts(plan, segment);
}

std::vector<ScopePart> Output::scope_used(const Plan& plan, const Timeline::Segment& segment) const {
  return {{plan.timeline->runs[segment.run].number,
           {segment.stored.first_time, shifted(segment.stored.last_time, 1)}}};
}

Page Output::run(const Slice& slice, const PageLimits& limits, Reader& reader) const {
  return page_of(slice, limits, reader, *sink());
}

Page page_of(const Slice& slice, const PageLimits& limits, Reader& reader, Sink& sink) {
  Page page = find_pairs(slice, limits, reader, sink);
  sink.finish(page);
  // A prompt belongs to the page that begins it.
  auto first_whole = [](Cursor from) { return from.prompt + (from.delayed > 0); };
  const RowRange rows{first_whole(slice.from), first_whole(page.resume.value_or(Cursor{slice.end}))};
  check_events_around(rows, reader);
  return page;
}

std::unique_ptr<Output> cut_flow_output(const SearchSpec& search) {
  return std::make_unique<CutFlow>(search);
}

std::unique_ptr<Output> make_output(const Plan& plan, std::span<const SearchSpec> /*variants*/) {
  switch (plan.request.output) {
    case SearchOutput::kRows:
      return rows_output(plan);
    case SearchOutput::kCount:
      return std::make_unique<Output>();
    case SearchOutput::kCutFlow:
      return cut_flow_output(plan.search());
    case SearchOutput::kExplain:
      return explain_output(plan);
    case SearchOutput::kHistogram:
      return histogram_output(plan);
    case SearchOutput::kLiveTime:
    case SearchOutput::kRates:
      break;
  }
  fail(Fault::kInternal, "live time and rates are planned by plan_search()");
}

}  // namespace corrow
