// A sample of the events that are members of a search's pairs, each with the number of its pairs. An event is
// chosen by its row, and has a key of its own in each cell, so the sample is the same however rows are split.
#include <algorithm>
#include <bit>
#include <unordered_map>

#include "live_time/live_cells.h"
#include "live_time/outputs.h"
#include "live_time/probe_volume.h"

namespace corrow {
namespace {

using expr::Subject;

constexpr uint64_t kKeysPerEvent = 4;  // For its pairs, and for as many times the bits of its x, y and z.

class MemberSample : public Output {
 public:
  MemberSample(const Plan& plan, const Json& spec)
      : cells_(plan, {kAllTime}),
        chosen_up_to_(UINT64_MAX / spec.at("one_in").get<uint64_t>()),
        events_(spec.at("events")) {
    if (spec.contains("place_of")) place_of_ = spec["place_of"].get<Subject>();
  }

  size_t bins() const override {
    return events_ * (place_of_ ? kKeysPerEvent : 1) * Tally::kBinsPerSparseKey + cells_.rows();
  }

  std::unique_ptr<Sink> sink() const override {
    return counting_sink([this](const Tuples& pairs, Page& page) {
      for (const Subject member : {Subject::kPrompt, Subject::kDelayed})
        if (place_of_.value_or(member) == member) count(pairs, pairs[member], page);
    });
  }

  void report(const Tally& total, Json& report) const override {
    std::vector<Increment> all;
    for (const Increment each : total)
      if (each.first & Tally::kSparse && each.first % kKeysPerEvent == 0) all.push_back(each);
    std::ranges::sort(all);
    report["places"] = report["sharing"] = Json::array();
    std::vector<std::array<double, 2>> by_index(
        cells_.indices());  // Memberships, and ordered twosomes of those.
    for (const auto [key, pairs] : all) {
      if (place_of_)
        report["places"].push_back(
            {pairs, total.at(key + 1) / pairs, total.at(key + 2) / pairs, total.at(key + 3) / pairs});
      auto& [memberships, twosomes] = by_index[key / kKeysPerEvent % cell_keys_];
      memberships += static_cast<double>(pairs),
          twosomes += static_cast<double>(pairs) * static_cast<double>(pairs - 1);
    }
    for (size_t row = 0; row < cells_.rows(); ++row) {
      const auto [first, end] = cells_.cells_of(row);
      double memberships = 0, twosomes = 0;
      for (const LiveCells::Cell& cell : cells_.all().subspan(first, end - first))
        memberships += by_index[cell.index][0], twosomes += by_index[cell.index][1];
      report["sharing"].push_back(twosomes / std::max(memberships, 1.0));
    }
  }

 private:
  void count(const Tuples& pairs, const Events& members, Page& page) const {
    const int64_t* rows = members.rows();
    const Indices chosen = indices_where(
        pairs.size(), [&](uint32_t pair) { return seeded_random(0, rows[pair]) <= chosen_up_to_; });
    if (chosen.empty()) return;
    const Events events = members.take(chosen), prompts = pairs[Subject::kPrompt].take(chosen);
    const kernels::Positions positions = place_of_ ? events.positions() : kernels::Positions();
    std::unordered_map<uint64_t, int64_t> counts;
    for (const auto [index, time] : std::views::enumerate(prompts.times())) {
      const auto cell = cells_.within({time, time + 1});
      if (cell.empty()) continue;
      const uint64_t key = Tally::kSparse + (rows[chosen[index]] * cell_keys_ + cell.front().index) *
                                                kKeysPerEvent % (uint64_t{1} << kSlotBits);
      ++counts[key];
      for (size_t axis = 0; place_of_ && axis < positions.size(); ++axis)
        counts[key + 1 + axis] += std::bit_cast<uint32_t>(static_cast<float>(positions[axis][index]));
    }
    page.tally.append_range(counts);
  }

  const LiveCells cells_;
  const uint64_t cell_keys_ = std::bit_ceil(cells_.indices());
  const uint64_t chosen_up_to_;
  const size_t events_;
  std::optional<Subject> place_of_;
};

}  // namespace

Json member_sample(uint64_t events, std::optional<Subject> place_of) {
  const uint64_t most = place_of ? 1 << 14 : 1 << 18,
                 rounded = std::max<uint64_t>(std::bit_ceil(events), 1024);
  Json spec{{"one_in", std::max<uint64_t>(rounded / most, 1)}, {"events", std::min(rounded, most)}};
  if (place_of) spec["place_of"] = *place_of;
  return spec;
}

std::unique_ptr<Output> member_sample_output(const Plan& plan, const Json& spec) {
  return std::make_unique<MemberSample>(plan, spec);
}

}  // namespace corrow
