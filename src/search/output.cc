#include "search/output.h"

#include "search/pairs.h"
#include "search/prompt_rows.h"

namespace corrow {
namespace {

class CutFlow : public Output {
 public:
  explicit CutFlow(const Plan& plan) : plan_(plan) {}

  void report(const Tally& total, Json& report) const override {
    Json& steps = report["cut_flow"];
    auto add_step = [&](const std::string& name, uint64_t key) {
      steps.push_back({{"step", name}, {"count", total.at(key)}});
    };
    add_step(plan_.search().window ? "window" : "prompt",
             plan_.search().shifts ? kShiftedWindowStepKey : kWindowStepKey);
    if (!plan_.search().where.passes_everything()) add_step("where", kWhereStepKey);
    const size_t places = plan_.search().shifts ? 2 : 1;
    for (size_t veto = places - 1; veto < plan_.vetoes.size(); veto += places)
      add_step(plan_.vetoes[veto].name, kFirstVetoStepKey + veto);
  }

 private:
  const Plan& plan_;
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
  return find_pairs(slice, limits, reader, *this);
}

std::unique_ptr<Output> cut_flow_output(const Plan& plan) { return std::make_unique<CutFlow>(plan); }

}  // namespace corrow
