#include "search/output.h"

#include "search/pairs.h"
#include "search/prompt_rows.h"

namespace corrow {
namespace {

using expr::Subject;

class Rows : public Output {
 public:
  explicit Rows(const Plan& plan) : plan_(plan), columns_{kRunColumn, kEventColumn, kTimeColumn} {
    for (size_t column = kFirstSelectionColumn; column < plan.schema().size(); ++column)
      columns_.push_back(column);
    add_member(Subject::kPrompt, "prompt_");
    if (plan.search().window) {
      add_member(Subject::kDelayed, "delayed_");
      add_computed("dt");
      if (plan.position_columns) add_computed("distance");
    }
    schema_.append_range(plan.near_schema);
    for (const Field& field : plan.near_schema)
      if (std::ranges::count(schema_, field.name, &Field::name) > 1)
        fail(Fault::kInput, "near: the result already has a column '{}': give the near another name",
             field.name);
  }

  Schema schema() const override { return schema_; }
  bool needs_near() const override { return true; }

  void add(const Tuples& pairs, Page& page) const override {
    Table rows = Table::zeros(schema_);
    rows.rows = pairs.size();
    auto out = rows.columns.begin();
    for (Subject member : members_)
      for (size_t column : columns_) pairs[member].append_to(*out++, column);
    for (const expr::Program& program : computed_)
      (out++)->data = program.evaluate(pairs.bind(program), pairs.size()).data;
    std::ranges::copy(pairs.near.columns, out);
    for (Column& column : rows.columns)
      if (!column.valid.contains('\0')) column.valid.clear();
    if (page.rows.rows == 0)
      page.rows = std::move(rows);
    else
      page.rows.append(rows);
  }

 private:
  void add_member(Subject member, const std::string& prefix) {
    members_.push_back(member);
    for (size_t column : columns_)
      schema_.push_back({prefix + plan_.schema()[column].name, plan_.schema()[column].type});
  }

  // Compiled for the common schema alone: a run without positions gives NaN, and is no reason to refuse.
  void add_computed(const std::string& name) {
    expr::Expression value = expr::parse_value({name, name}, {.context = expr::Context::kPair});
    computed_.emplace_back(value, expr::Layout::of(plan_.schema()));
    schema_.push_back({name, computed_.back().type()});
  }

  const Plan& plan_;
  std::vector<size_t> columns_;  // Of each member, in the result's order.
  std::vector<Subject> members_;
  std::vector<expr::Program> computed_;
  Schema schema_;
};

class CutFlow : public Output {
 public:
  explicit CutFlow(const Plan& plan) : plan_(plan) {}

  void report(const Tally& total, Json& report) const override {
    Json& steps = report["cut_flow"];
    auto add_step = [&](const std::string& name, uint64_t key) {
      steps.push_back({{"step", name}, {"count", tallied(total, key)}});
    };
    add_step(plan_.search().window ? "window" : "prompt", kWindowStepKey);
    if (!plan_.search().where.passes_everything()) add_step("where", kWhereStepKey);
    for (size_t veto = 0; veto < plan_.vetoes.size(); ++veto)
      add_step(plan_.vetoes[veto].name, kFirstVetoStepKey + veto);
  }

 private:
  const Plan& plan_;
};

}  // namespace

bool Output::has_work(const Plan& plan, const Timeline::Segment& segment) const {
  return may_hold_prompts(plan, segment);
}

Page Output::run(const Slice& slice, const PageLimits& limits, Reader& reader) const {
  return find_pairs(slice, limits, reader, *this);
}

std::unique_ptr<Output> rows_output(const Plan& plan) { return std::make_unique<Rows>(plan); }
std::unique_ptr<Output> cut_flow_output(const Plan& plan) { return std::make_unique<CutFlow>(plan); }

}  // namespace corrow
