#include "search/layer_choice.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "index/layers.h"
#include "index/segment_cache.h"

namespace corrow {
namespace {

using Summary = std::vector<ColumnSummary>;

// Holds every value of the named column in the summarised rows.
expr::ValueSet values_in(const Footer& footer, const Summary& summary, const std::string& name) {
  auto field = std::ranges::find(footer.schema, name, &Field::name);
  if (field == footer.schema.end()) return expr::ValueSet::anything();
  auto [low, high, bits] = summary[field - footer.schema.begin()];
  return visit_type(field->type, [&]<class T>(T) -> expr::ValueSet {
    if constexpr (std::is_floating_point_v<T>) {
      expr::Range range{std::bit_cast<double>(low), std::bit_cast<double>(high)};
      return {range.low <= range.high ? std::vector{range} : std::vector<expr::Range>(), bits != 0};
    } else if constexpr (std::is_integral_v<T>) {
      // Beyond 2^53 the nearest float64 may lie on the wrong side.
      auto outward = [](T value, double toward) {
        auto nearest = static_cast<double>(value);
        return std::abs(nearest) < 0x1p53 ? nearest : std::nextafter(nearest, toward);
      };
      return {
          {{outward(static_cast<T>(low), -INFINITY), outward(static_cast<T>(high), INFINITY)}}, false, bits};
    } else {
      return expr::ValueSet::anything();
    }
  });
}

// False only if none of the summarised rows passes the role's cut.
bool may_pass(const Role& role, const Footer& footer, const Summary& summary) {
  for (const Role::Limit& limit : role.limits)
    if (expr::intersect(limit.values, values_in(footer, summary, limit.column)).empty()) return false;
  if (role.flag_columns.empty()) return true;
  expr::Assumptions flags;
  bool all_zero = true;
  for (const std::string& column : role.flag_columns) {
    expr::ValueSet& values = flags[expr::Input::column(column)] = values_in(footer, summary, column);
    all_zero &= values.hull() == expr::Range{0, 0} && !values.nan;
  }
  return !all_zero && expr::can_pass(role.cut, flags);
}

bool may_pass_in(const Role& role, const Footer& footer, LayerKind band) {
  return footer.layer(band) && may_pass(role, footer, footer.layer(band)->summary);
}

// Whether the skim, which the segment has, holds every event of the segment that matters in `role`.
//
// Neighbours. The plan has proved that such an event e matters only if some other event o lies within
// kNeighbourTime and kNeighbourDistance of it: its partner in a pair, or the anchor of its veto. If o is in
// this segment, e has a neighbour here. If o is in another, that one lies wholly before or after this one, so
// an end of this segment lies between e and o, and e is within kNeighbourTime of that end. The skim keeps e
// either way, and nothing is assumed of other segments, which a reprocessing may replace.
//
// High-band neighbours. The same, where neither e nor o can be in this segment's low band.
// Close neighbours: the same again, within kCloseDistance.
//
// Flagged. The footer describes the rows that the skim leaves out, and none of them can pass the cut.
//
// Core. Every event that passes the cut lies within the skim's limits.
bool serves(const Layer& skim, const Plan& plan, size_t index, const Footer& footer) {
  const Role& role = plan.roles[index];
  switch (skim.kind) {
    case LayerKind::kNeighbours:
      return role.needs_lone_events.empty();
    case LayerKind::kCloseNeighbours:
      if (!plan.pair_condition.sphere || plan.pair_condition.sphere->radius > kCloseDistance) return false;
      [[fallthrough]];
    case LayerKind::kHighNeighbours:
      return role.needs_lone_events.empty() && plan.is_member(index) &&
             !may_pass_in(plan.roles[Plan::kPromptRole], footer, LayerKind::kLowBand) &&
             !may_pass_in(plan.roles[Plan::kDelayedRole], footer, LayerKind::kLowBand);
    case LayerKind::kFlagged:
      return !may_pass(role, footer, skim.summary);
    case LayerKind::kCore: {
      double least = role.energies.hull().low;
      bool inside = !role.radii.nan && role.radii.hull().high <= footer.core.radius;
      return !role.energies.nan && least > footer.core.floor && (inside || least > footer.core.ceiling);
    }
    default:
      return false;
  }
}

}  // namespace

Layers layers_for(const Plan& plan, size_t role, const Footer& footer, Interval times) {
  const Layer* best = nullptr;
  for (LayerKind kind : {LayerKind::kCloseNeighbours, LayerKind::kHighNeighbours, LayerKind::kFlagged,
                         LayerKind::kNeighbours, LayerKind::kCore}) {
    const Layer* skim = plan.request.skims ? footer.layer(kind) : nullptr;
    if (skim && skim->covers_all(times) && (!best || skim->rows < best->rows) &&
        serves(*skim, plan, role, footer))
      best = skim;
  }
  if (best) return {best};
  Layers bands;
  for (LayerKind kind : kBands)
    if (may_pass_in(plan.roles[role], footer, kind)) bands.push_back(footer.layer(kind));
  return bands;
}

float thinning_floor(const Plan& plan, size_t role, const Footer& footer, const Layer& layer) {
  const auto& filter = plan.roles[role].energy_filter;
  // The first and last block are kept whole.
  if (layer.kind != LayerKind::kLowBand || layer.blocks.size() <= 2 || !plan.request.skims || !filter ||
      filter->ranges.empty())
    return 0;
  const size_t energy =
      std::ranges::find(footer.schema, plan.schema()[filter->column]) - footer.schema.begin();
  if (energy == footer.schema.size()) return 0;
  constexpr int kBits = SegmentCache::kThinningBits;
  const auto floor =
      std::bit_cast<float>(std::bit_cast<uint32_t>(filter->ranges.front().low) >> kBits << kBits);
  return floor > 0 && 2 * floor >= std::bit_cast<double>(layer.summary[energy].high) ? floor : 0;
}

}  // namespace corrow
