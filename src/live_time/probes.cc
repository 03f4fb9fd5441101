#include "live_time/probes.h"

#include <algorithm>
#include <cmath>

#include "live_time/run_starts.h"
#include "search/pipeline/scan.h"
#include "search/pipeline/window.h"
#include "search/spec/cut_parts.h"
#include "search/spec/implied_vetoes.h"

namespace corrow {
namespace {

using expr::Input;
using expr::Subject;

constexpr size_t kBatch = 8192;

std::span<const Input> inputs_of(const Look& look) {
  return look.condition.program ? look.condition.program->inputs() : std::span<const Input>();
}

Nanos member_offset(Nanos dt, Subject member) { return member == Subject::kDelayed ? dt : 0; }

}  // namespace

Offsets window_from_prompt(const Look& look, Offsets dt) {
  return {look.from.offset + member_offset(dt.low, look.from.anchor),
          look.to.offset + member_offset(dt.high, look.to.anchor)};
}

Nanos reach_of(const Look& look, Offsets dt) {
  return shifted(std::max(std::abs(look.from.offset), std::abs(look.to.offset)), dt.high);
}

bool depends_on_pair(const Look& look) {
  return std::ranges::any_of(inputs_of(look),
                             [](const Input& input) { return input.subject != Subject::kEvent; });
}

bool lies_by_delayed(const Look& look) {
  return look.from.anchor == Subject::kDelayed || look.to.anchor == Subject::kDelayed;
}

bool reads_delayed_time(const Look& look) {
  return std::ranges::contains(inputs_of(look), Input::column("time", Subject::kDelayed));
}

// Each lies at a random place in its own quantile, so that no period of a pulser can be in step with them
// all.
std::vector<Nanos> spread_over(Offsets window, std::optional<Nanos> mean) {
  constexpr int kCount = 16;
  const Nanos length = window.high - window.low;
  if (length == 0 || (!mean && length < kCount))
    return {std::from_range, std::views::iota(window.low, window.high + 1)};
  const bool rises = mean && *mean - window.low > window.high - *mean;
  const double wanted = mean ? static_cast<double>(rises ? window.high - *mean : *mean - window.low)
                             : static_cast<double>(length) / 2;
  std::array<double, kCount> sums{};  // Of their distances from the end at which they are densest.
  for (double flat = -3.1, steep = 50; steep - flat > 1e-14;) {
    const double middle = (flat + steep) / 2, slope = std::sinh(middle);
    double sum = 0;
    for (const auto [index, so_far] : std::views::enumerate(sums)) {
      const double quantile =
          (static_cast<double>(index) + static_cast<double>(seeded_random(0, index)) * 0x1p-64) / kCount;
      so_far = sum += -std::log1p(quantile * std::expm1(-slope)) / slope * static_cast<double>(length);
    }
    (sum > wanted * kCount ? flat : steep) = middle;
  }
  std::vector<Nanos> all;
  for (double before = 0; const double sum : sums) {
    const Nanos far =
        std::min<Nanos>(std::llround(std::round(sum) - std::exchange(before, std::round(sum))), length);
    all.push_back(rises ? window.high - far : window.low + far);
  }
  return all;
}

void require_probes_suffice(const Plan& plan) {
  for (const LookSpec& veto : plan.search().vetoes) {
    for (const Input& input : veto.where.inputs()) {
      if (!probes_lack(input)) continue;
      fail(Fault::kInput,
           "live time: the veto `{0}` depends on `{1}` of the pair, so no one live time holds for all pairs. "
           "Fix its value by a cut or by `by`. If the veto is to cost no live time, give {2}, and take its "
           "cost from the cut flow.",
           veto.name, input.name, efficiency_with(plan.search().efficiency, {input.name}));
    }
  }
}

void Probes::for_each_match(Reader& reader, const Look& look, Offsets dt, const std::vector<uint8_t>& settled,
                            const std::function<void(const Events&, const Matches&)>& visit) {
  const Offsets window = window_from_prompt(look, dt);
  if (window.low > window.high) return;
  const Nanos reach = reach_of(look, plan_.request.probes.dt);
  Windows windows;
  for (Nanos time : times_) {
    windows.start.push_back(shifted(time, window.low));
    windows.end.push_back(shifted(time, window.high + 1));
  }
  for (Scan scan(reader, look.role, windows.united()); !scan.done();) {
    Events events = scan.next(kWindowChunk);
    if (events.size() == 0) continue;
    const Spans spans{{}, locate(events.times(), windows.start), locate(events.times(), windows.end)};
    Matches candidates;
    auto test = [&] {
      reader.pause_point();
      visit(events, candidates.take(select(*look.condition.program, events, candidates)));
      candidates.anchors.clear();
      candidates.events.clear();
    };
    for (uint32_t probe = 0; probe < settled.size(); ++probe) {
      for (uint32_t event = spans.first[probe]; event < spans.end[probe] && !settled[probe]; ++event) {
        if (!own_.empty() && std::abs(events.times()[event] - own_[probe]) <= reach) continue;
        candidates.anchors.push_back(probe);
        candidates.events.push_back(event);
        if (candidates.size() == kBatch) test();
      }
    }
    if (candidates.size() > 0) test();
  }
}

Indices Probes::select(const expr::Program& condition, const Events& events, const Matches& candidates) {
  std::vector<expr::Values> inputs;
  for (const Input& input : condition.inputs()) {
    if (input.subject != Subject::kEvent)
      inputs.push_back({column_for(input).data.data(), candidates.anchors.data()});
    else if (input.source == expr::Source::kClass)
      inputs.push_back({events.in_class(index_of(plan_.classes, input.name)), candidates.events.data()});
    else
      inputs.emplace_back(events.bind(index_of(plan_.schema(), input.name))).rows = candidates.events.data();
  }
  Indices passed;
  condition.select(inputs, candidates.size(), passed);
  return passed;
}

// In the type that conditions are compiled for.
const Column& Probes::column_for(const Input& input) {
  const bool is_time = input.name == "time";
  const Nanos offset = is_run_or_time(input) ? member_offset(dt_, input.subject) : 0;
  const auto [entry, added] = columns_.try_emplace({input.name, offset});
  Column& column = entry->second;
  if (!added) return column;
  const Field& field = plan_.schema()[index_of(plan_.schema(), input.name)];
  column = {field, Bytes(times_.size() * width(field.type), 0)};
  const RunStarts runs = input.name == "run" ? RunStarts(*plan_.timeline) : RunStarts();
  for (size_t i = 0; i < times_.size(); ++i) {
    if (is_time)
      column.values<Nanos>()[i] = shifted(times_[i], offset);
    else if (input.name == "run")
      column.values<uint32_t>()[i] = runs.run_at(shifted(times_[i], offset));
    else if (field.type == Type::kFloat32)
      column.values<float>()[i] = static_cast<float>(points_[i][field.name[0] - 'x']);
    else
      column.values<double>()[i] = points_[i][field.name[0] - 'x'];
  }
  return column;
}

}  // namespace corrow
