#include <algorithm>
#include <ranges>

#include "expr/suggest.h"
#include "index/joined.h"
#include "search/outputs/output.h"

namespace corrow {
namespace {

using expr::Subject;

// Where a column of the result comes from.
struct Source {
  enum class Kind { kMember, kComputed, kShift, kNear };
  Field field;
  Kind kind = Kind::kMember;
  size_t column = 0;  // In the plan's schema, or its near schema.
  Subject member = Subject::kPrompt;
  std::optional<expr::Expression> defined;  // What is computed, unless that is `dt` or `distance`.
};

void add_member(const Plan& plan, Subject member, const std::string& prefix, std::vector<Source>& sources) {
  const Schema& schema = plan.schema();
  auto add = [&](size_t column) {
    const std::string& name = schema[column].name;
    sources.push_back(
        {{prefix + (plan.timeline->joined ? plan.timeline->joined->shown(name) : name), schema[column].type},
         Source::Kind::kMember,
         column,
         member});
  };
  for (size_t column : {kRunColumn, kEventColumn, kTimeColumn}) add(column);
  for (size_t column = kFirstSelectionColumn; column < schema.size(); ++column) add(column);
  for (const auto& [name, value] : plan.search().defined)
    sources.push_back({.field = {prefix + name},
                       .kind = Source::Kind::kComputed,
                       .defined = value.with_subject(Subject::kEvent, member)});
}

// The types of the computed ones are not yet known.
std::vector<Source> all_sources(const Plan& plan) {
  std::vector<Source> sources;
  add_member(plan, Subject::kPrompt, "prompt_", sources);
  if (plan.search().window) {
    add_member(plan, Subject::kDelayed, "delayed_", sources);
    sources.push_back({{"dt"}, Source::Kind::kComputed});
    if (plan.position_columns) sources.push_back({{"distance"}, Source::Kind::kComputed});
    if (plan.search().shifts) sources.push_back({{"shift", Type::kInt64}, Source::Kind::kShift});
  }
  for (const auto& [name, value] : plan.search().defined_of_pair) {
    if (std::ranges::any_of(sources, [&](const Source& other) { return other.field.name == name; }))
      fail(Fault::kInput, "define.{}: the result already has a column of this name. Choose another.", name);
    sources.push_back({.field = {name}, .kind = Source::Kind::kComputed, .defined = value});
  }
  for (size_t column = 0; column < plan.near_schema.size(); ++column) {
    const Field& field = plan.near_schema[column];
    if (std::ranges::any_of(sources, [&](const Source& other) { return other.field.name == field.name; }))
      fail(Fault::kInput, "near: the result already has a column '{}': give the near another name",
           field.name);
    sources.push_back({field, Source::Kind::kNear, column});
  }
  return sources;
}

std::vector<Source> chosen_sources(const Plan& plan) {
  std::vector<Source> all = all_sources(plan);
  // A snapshot without events has no columns to check against.
  if (plan.search().columns.empty() || plan.timeline->segments.empty()) return all;
  const std::vector names(
      std::from_range, all | std::views::transform([](const Source& source) { return source.field.name; }));
  std::vector<Source> chosen;
  for (const std::string& name : plan.search().columns) {
    if (const size_t index = std::ranges::find(names, name) - names.begin(); index < all.size()) {
      chosen.push_back(all[index]);
      continue;
    }
    fail(Fault::kInput, "columns[{}]: the result has no column {}. {}", chosen.size(), expr::quote(name),
         expr::suggest(std::ranges::contains(names, "prompt_" + name) ? "prompt_" + name : name, names,
                       "columns"));
  }
  return chosen;
}

class Rows : public Output {
 public:
  explicit Rows(const Plan& plan) : sources_(chosen_sources(plan)) {
    for (Source& source : sources_) {
      if (source.kind != Source::Kind::kComputed) continue;
      // A distance is compiled for the common schema alone: a run without positions gives NaN, and is no
      // reason to refuse.
      const std::string& name = source.field.name;
      source.column = computed_.size();
      if (source.defined)
        computed_.push_back(plan.compile(*source.defined));
      else
        computed_.emplace_back(expr::parse_value({name, name}, {.context = expr::Context::kPair}),
                               expr::Layout::of(plan.schema()));
      source.field.type = computed_.back().type();
    }
    schema_.append_range(sources_ | std::views::transform(&Source::field));
  }

  const Schema& schema() const override { return schema_; }

  std::unique_ptr<Sink> sink() const override { return std::make_unique<Appender>(*this); }

 private:
  struct Appender : Sink {
    explicit Appender(const Rows& rows)
        : Sink(&rows.schema_, std::ranges::contains(rows.sources_, Source::Kind::kNear, &Source::kind)),
          rows(rows) {}
    void add(const Tuples& pairs, Page& page) override { rows.append(pairs, page.rows); }
    const Rows& rows;
  };

  void append(const Tuples& pairs, Table& rows) const {
    for (auto [source, out] : std::views::zip(sources_, rows.columns)) {
      Bytes valid;
      if (source.kind == Source::Kind::kMember) {
        valid = pairs[source.member].append_to(out.data, source.column);
      } else if (source.kind == Source::Kind::kComputed) {
        const expr::Program& program = computed_[source.column];
        Column values = program.evaluate(pairs.bind(program), pairs.size());
        out.data += values.data;
        valid = std::move(values.valid);
      } else if (source.kind == Source::Kind::kShift) {
        out.data.resize(out.data.size() + pairs.size() * sizeof(Nanos));
        std::ranges::transform(pairs[Subject::kDelayed].moves(), out.values<Nanos>().begin() + rows.rows,
                               std::negate());
      } else {
        out.data += pairs.near.columns[source.column].data;
        valid = pairs.near.columns[source.column].valid;
      }
      if (out.valid.empty() && !valid.contains('\0')) continue;
      out.valid.resize(rows.rows, '\1');
      out.valid += valid;
      out.valid.resize(rows.rows + pairs.size(), '\1');
    }
    rows.rows += pairs.size();
  }

  std::vector<Source> sources_;
  std::vector<expr::Program> computed_;
  Schema schema_;
};

}  // namespace

std::unique_ptr<Output> rows_output(const Plan& plan) { return std::make_unique<Rows>(plan); }

}  // namespace corrow
