#include "search/pipeline/role_digest.h"

#include <xxhash.h>

#include <map>

#include "expr/lookup.h"
#include "index/joined.h"

namespace corrow {
namespace {

// Bytes from which what was added could be read again.
class Description {
 public:
  template <class... T>
  Description& add(const T&... values) {
    (bytes_.append(reinterpret_cast<const char*>(&values), sizeof values), ...);
    return *this;
  }
  template <std::ranges::contiguous_range... List>
  Description& add_lists(const List&... lists) {
    (add(lists.size())
         .bytes_.append(reinterpret_cast<const char*>(lists.data()), std::span(lists).size_bytes()),
     ...);
    return *this;
  }
  Digest digest() const {
    const auto [low, high] = XXH3_128bits(bytes_.data(), bytes_.size());
    return {low, high};
  }

 private:
  Bytes bytes_;
};

class Digester {
 public:
  explicit Digester(const Plan& plan) {
    for (const ClassSpec& spec : plan.search().classes) {
      Description all;
      Nanos reach = 0;
      for (const expr::Expression& cut : {spec.brief_events(), spec.with, spec.where})
        add(cut.root(), all, reach);
      classes_[spec.name] = {all.add(spec.window.low, spec.window.high, spec.at_least).digest(),
                             shifted(reach, std::max(-spec.window.low, spec.window.high))};
    }
    for (const Field& field : plan.schema()) shared_.add_lists(field.name).add(field.type);
    shared_.add(plan.request.level);
    if (plan.timeline->joined) shared_.add_lists(plan.timeline->joined->name());
  }

  RoleDigest of(const Role& role) {
    Description all = shared_;
    Nanos reach = 0;
    add(role.cut.root(), all, reach);
    for (const size_t column : role.columns) all.add(column);
    return {all.digest(), reach};
  }

 private:
  void add(const expr::Node& node, Description& all, Nanos& reach) {
    const expr::Input& input = node.input;
    all.add(node.op, node.operands.size());
    if (node.op == expr::Op::kNumber) {
      const expr::Fraction exact = node.number.exact.value_or(expr::Fraction{0, 0});
      all.add(node.number.real, node.number.integer, exact.numerator, exact.denominator);
    } else if (node.op == expr::Op::kInput) {
      all.add(input.source, input.subject, input.from, input.unshifted).add_lists(input.name);
      if (input.source == expr::Source::kClass) {
        all.add(classes_.at(input.name).digest);
        reach = std::max(reach, classes_.at(input.name).reach);
      }
    } else if (node.table) {
      all.add(of(*node.table));
    }
    for (const expr::NodePtr& operand : node.operands) add(*operand, all, reach);
  }

  const Digest& of(const expr::Lookup& table) {
    const auto [known, is_new] = tables_.try_emplace(&table);
    if (!is_new) return known->second;
    Description all;
    all.add(table.keys.size(), table.axes.size());
    for (const expr::Keys& keys : table.keys) all.add_lists(keys.first, keys.last);
    for (const expr::Edges& axis : table.axes) all.add_lists(axis.real, axis.whole);
    all.add_lists(table.values, table.whole, std::vector<uint8_t>(std::from_range, table.listed));
    return known->second = all.digest();
  }

  Description shared_;
  std::map<std::string, RoleDigest> classes_;
  std::map<const expr::Lookup*, Digest> tables_;
};

}  // namespace

Digest digest_of(const Plan& plan, size_t role, RowRange rows) {
  std::call_once(plan.digested, [&] {
    Digester digester(plan);
    for (const Role& each : plan.roles) plan.role_digests.push_back(digester.of(each));
  });
  const auto& [digest, reach] = plan.role_digests[role];
  const auto& segments = plan.timeline->segments;
  const Timeline::Segment& own = segments[plan.timeline->segment_of(rows.first)];
  Description all;
  all.add(digest, own.stored.footer, rows.first - own.first_row, rows.end - own.first_row);
  auto is_before = [&](const Timeline::Segment& each) {
    return each.stored.last_time < shifted(own.stored.first_time, -reach);
  };
  for (auto each = std::ranges::partition_point(segments, is_before);
       each != segments.end() && each->stored.first_time <= shifted(own.stored.last_time, reach); ++each)
    all.add(each->stored.footer, each->rows);
  return all.digest();
}

}  // namespace corrow
