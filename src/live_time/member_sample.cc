// A sample of the events that are members of a search's pairs, each with the number of its pairs. An event is
// chosen by its row, and has a key of its own in each cell, so the sample is the same however rows are split.
// A thin sample may miss a burst, so it is held to an AMS sketch of all events' squared counts.
#include <algorithm>
#include <bit>
#include <unordered_map>
#include <valarray>

#include "live_time/live_cells.h"
#include "live_time/outputs.h"
#include "live_time/probe_volume.h"

namespace corrow {
namespace {

using expr::Subject;

// A place has a key for its pairs, and for as many times each half of its time and the bits of x, y and z.
constexpr uint64_t kKeysOfPlace = 6;

class MemberSample : public Output {
 public:
  MemberSample(const Plan& plan, const Json& spec)
      : search_(plan.search()),
        cells_(plan, {kAllTime}),
        one_in_(spec.at("one_in")),
        events_(spec.at("events")),
        place_of_(spec.contains("place_of") ? std::optional(spec["place_of"].get<Subject>()) : std::nullopt) {
  }

  size_t bins() const override {
    return events_ * (place_of_ ? kKeysOfPlace : 1) * Tally::kBinsPerSparseKey + cells_.rows() +
           cells_.all().size() * buckets_ + Tally::kGroupKeys;
  }

  std::unique_ptr<Sink> sink() const override {
    return counting_sink([this](const Tuples& pairs, Page& page) {
      const std::span thirds =
          search_.every_third ? pairs.near.columns.back().values<int64_t>() : std::span<const int64_t>();
      if (!place_of_) count(pairs, thirds, false, page);
      for (const Subject member : {Subject::kPrompt, Subject::kDelayed}) {
        if (place_of_.value_or(search_.window ? member : Subject::kPrompt) != member) continue;
        const std::span rows(pairs[member].rows(), pairs.size());
        count(pairs, rows, false, page);
        if (place_of_ || !search_.window) continue;
        auto both = [](int64_t row, int64_t third) {
          return static_cast<int64_t>(seeded_random(row, third));
        };
        count(pairs, std::vector(std::from_range, std::views::zip_transform(both, rows, thirds)), true, page);
      }
    });
  }

  void report(const Tally& total, Json& report) const override {
    std::vector<std::array<int64_t, 5>> places;
    enum Sum : uint8_t { kSampled, kTwosomes, kCountedTwice, kSketched, kSquares, kSums };
    std::vector by_index(cells_.indices(), std::valarray<long double>(kSums));
    for (const auto [key, pairs] : total) {
      auto mean = [&](uint64_t word) { return total.at(key + word) / pairs; };
      const auto number = static_cast<long double>(pairs);
      if (key & Tally::kSparse) {
        if (place_of_ && key % stride_ == 0)
          places.push_back({mean(1) << 32 | mean(2), pairs, mean(3), mean(4), mean(5)});
        auto& sums = by_index[key / stride_ % cell_keys_];
        sums[kSampled] += key % 2 ? 0 : number;
        sums[key % 2 ? kCountedTwice : kTwosomes] += number * (number - 1);
      } else if (key >= kFirstOutputKey) {
        by_index[(key - kFirstOutputKey) / buckets_][key % buckets_ ? kSquares : kSketched] +=
            key % buckets_ ? number * number : number;
      }
    }
    std::ranges::sort(places);
    report["places"] = places;
    const long double noise = 1 + 4 * std::sqrt(2.0 / static_cast<double>(buckets_));  // Four sigmas.
    for (size_t row = 0; !place_of_ && row < cells_.rows(); ++row) {
      const auto [first, end] = cells_.cells_of(row);
      std::valarray<long double> sums(kSums);
      for (const LiveCells::Cell& cell : cells_.all().subspan(first, end - first))
        sums += by_index[cell.index];
      const long double sampled = std::max(sums[kSampled], 1.0L), each = sums[kSquares] / sums[kSketched];
      long double others = sums[kTwosomes] / sampled;
      if (sums[kSketched] > 0) others = std::clamp(others, each / noise - 1, each * noise - 1);
      report["sharing"].push_back(static_cast<double>(others - sums[kCountedTwice] / sampled) *
                                  (1 + search_.window.has_value() + search_.every_third.has_value()));
    }
  }

 private:
  // Each pair has one of `ids`: an event's row, or if they are `of_two`, a mark for a member and a third.
  void count(const Tuples& pairs, std::span<const int64_t> ids, bool of_two, Page& page) const {
    const std::span<const Nanos> times = pairs[Subject::kPrompt].times();
    std::unordered_map<uint64_t, int64_t> counts;
    std::vector<int64_t> sketch(of_two ? 0 : buckets_);
    for (size_t pair = 0, end = 0; pair < ids.size(); pair = end) {
      const auto cell = cells_.within({times[pair], times[pair] + 1});
      end =
          cell.empty() ? pair + 1 : std::ranges::lower_bound(times, cell[0].times.back().end) - times.begin();
      for (; !cell.empty() && pair < end; ++pair) {
        const uint64_t bits = seeded_random(0, ids[pair]);
        if (!sketch.empty())
          ++sketch[0], sketch[std::max<uint64_t>(bits / 2 & (buckets_ - 1), 1)] += bits % 2 ? 1 : -1;
        if (bits > chosen_up_to_) continue;
        const uint64_t key =
            Tally::kSparse + (ids[pair] * cell_keys_ + cell[0].index) * stride_ % (uint64_t{1} << kSlotBits);
        ++counts[key + of_two];
        if (!place_of_) continue;
        const Events member = pairs[*place_of_].part(pair, 1);
        counts[key + 1] += member.times()[0] >> 32, counts[key + 2] += member.times()[0] & UINT32_MAX;
        for (uint64_t word = key + 3; const auto& axis : member.positions())
          counts[word++] += std::bit_cast<uint32_t>(static_cast<float>(axis[0]));
      }
      for (const auto [bucket, sum] : std::views::enumerate(sketch))
        if (sum != 0) page.count(kFirstOutputKey + cell[0].index * buckets_ + bucket, std::exchange(sum, 0));
    }
    page.tally.append_range(counts);
  }

  const SearchSpec& search_;
  const LiveCells cells_;
  const uint64_t cell_keys_ = std::bit_ceil(cells_.indices());
  const uint64_t one_in_, chosen_up_to_ = UINT64_MAX / one_in_;
  const size_t events_;
  const std::optional<Subject> place_of_;
  const uint64_t stride_ = place_of_ ? std::bit_ceil(kKeysOfPlace) : 2;
  // Of a cell's sketch. The first counts the memberships.
  const uint64_t buckets_ =
      place_of_ || one_in_ == 1 ? 0 : std::clamp<uint64_t>((1 << 21) / cell_keys_, 8, 4096);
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
