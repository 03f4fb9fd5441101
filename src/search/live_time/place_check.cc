#include "search/live_time/place_check.h"

#include <algorithm>

#include "search/exact/scan.h"

namespace corrow {
namespace {

using expr::Expression;
using expr::Input;
using expr::Subject;

// A cell is shut out if none of its events passes where this many should: a chance of 2e-9.
constexpr double kMissing = 20;
constexpr size_t kMostSuspects = 64;

bool is_users_column(const Input& input) {
  return input.source == expr::Source::kColumn && expr::column_kind(input.name).unknown;
}

// Other events are of no concern here.
Expression on_own_columns(const Expression& cut) {
  return cut.relaxed([](const Expression& test) {
    return std::ranges::all_of(test.inputs(),
                               [](const Input& input) { return input.source == expr::Source::kColumn; });
  });
}

}  // namespace

PlaceCheck::PlaceCheck(const Plan& plan, const ProbeVolume& volume, uint64_t first_key)
    : volume_(volume), first_key_(first_key) {
  const Expression inside = volume_cut(plan.request);
  for (const Expression& part : plan.search().pair_cut().conjuncts()) {
    if (part.uses(Subject::kPrompt) && part.uses(Subject::kDelayed)) continue;
    const Expression cut = on_own_columns(part)
                               .with_subject(Subject::kPrompt, Subject::kEvent)
                               .with_subject(Subject::kDelayed, Subject::kEvent);
    std::vector<Input> columns = cut.inputs();
    std::erase_if(columns, std::not_fn(is_users_column));
    if (columns.empty()) continue;
    if (suspects_.size() == kMostSuspects)
      part.root().span.refuse(
          std::format("live time: this is over the limit of {} cuts on your own columns. Leave the "
                      "efficiencies out here.",
                      kMostSuspects));
    // `not muon` is about a kind of event, wherever the muons lie.
    std::vector<Expression> sampled{inside};
    for (const LookSpec& veto : plan.search().vetoes)
      if (std::ranges::any_of(veto.events.inputs(),
                              [&](const Input& input) { return std::ranges::contains(columns, input); }))
        sampled.push_back(on_own_columns(veto.events).negated());
    suspects_.push_back({part.root().span, plan.compile(Expression::all_of(sampled)), plan.compile(cut)});
  }
  if (suspects_.empty()) return;
  for (const char* axis : {"x", "y", "z"})
    axes_.push_back(plan.compile(expr::parse_value({"live time", axis}, {})));
}

void PlaceCheck::count(const TimeSet& times, Reader& reader, Page& page) const {
  if (suspects_.empty() || times.empty()) return;
  for (Scan scan(reader, reader.plan().sample_role, times); !scan.done();) {
    Reader::Scope scope(reader);
    const Tuples events(Subject::kEvent, scan.next(kWindowChunk));
    if (events.size() == 0) continue;
    std::array<std::vector<double>, 3> positions;
    for (size_t axis = 0; axis < positions.size(); ++axis) {
      positions[axis].resize(events.size());
      axes_[axis].evaluate(events.bind(axes_[axis]), positions[axis]);
    }
    const std::span<const Nanos> time = events[Subject::kEvent].times();
    std::vector<uint8_t> passed(events.size());
    Tally counts;
    for (size_t index = 0; index < suspects_.size(); ++index) {
      const Suspect& suspect = suspects_[index];
      suspect.cut.test(events.bind(suspect.cut), passed);
      for (uint32_t i : events.select(suspect.sampled))
        if (holds(times, time[i]))
          ++counts[key(index, volume_.cell_of({positions[0][i], positions[1][i], positions[2][i]}),
                       passed[i])];
    }
    for (const auto& [key, number] : counts) page.count(key, number);
  }
}

void PlaceCheck::conclude(const Tally& total) const {
  for (size_t index = 0; index < suspects_.size(); ++index) {
    int64_t passing = 0, beside_them = 0, most_in_a_shut_cell = 0;
    for (size_t cell = 0; cell < ProbeVolume::kCells; ++cell) {
      const int64_t passed = total.at(key(index, cell, true)), failed = total.at(key(index, cell, false));
      passing += passed;
      if (passed > 0)
        beside_them += failed;
      else
        most_in_a_shut_cell = std::max(most_in_a_shut_cell, failed);
    }
    const double share = static_cast<double>(passing) / static_cast<double>(passing + beside_them + 1);
    if (share * static_cast<double>(most_in_a_shut_cell) >= kMissing)
      suspects_[index].written.refuse(
          "live time: a veto depends on where a pair lies, and this cut stands for a place: in part of the "
          "volume no event passes it. Say where that place is, by a cut on x, y, z, r or rho, or by the "
          "option "
          "`volume`.");
  }
}

}  // namespace corrow
