// All sums here may wrap. Their differences, which are the answers, fit 64 bits.
#include "live_time/exposure.h"

#include <algorithm>
#include <bit>

namespace corrow {
namespace {

// A Comb costs about as much for each edge as walking past this many does.
constexpr size_t kWalkedForCombed = 8;

// n (n + 1) / 2.
uint64_t triangle(uint64_t n) { return n % 2 == 0 ? n / 2 * (n + 1) : (n / 2 + 1) * n; }

}  // namespace

// Gives before() for even shifts and ascending times, without a visit to each edge among the shifts.
//
// The time of `later` before y is the sum of ±max(y - e, 0) over its edges e. Let x be the time plus the last
// shift, and d the step. Write x = q d + r and e = p d + s, with the phases r and s below d, and n = q - p.
// Over all shifts, an edge that lies among them then gives
//     ±(d n (n + 1) / 2 + n (r - s) + max(r - s, 0)).
// All but the last term are polynomials, so running sums over those edges serve. The last needs the edges of
// a lower phase, which a Fenwick tree over buckets of phases adds up.
class Exposure::Comb {
 public:
  // It starts with the edges from `first` on. About `among` lie among the shifts at a time.
  Comb(const Exposure& exposure, size_t first, size_t among)
      : exposure_(exposure),
        step_(*exposure.shifts_.step()),
        first_(first),
        oldest_(first),
        bucket_bits_(std::max(std::bit_width(step_) - std::bit_width(among), 0)),
        tree_(((step_ - 1) >> bucket_bits_) + 2),
        latest_(tree_.size(), kNone) {}

  uint64_t before(Nanos time) {
    const std::vector<Nanos>& edges = exposure_.edges_;
    const std::vector<Nanos>& shifts = exposure_.shifts_.all();
    const Nanos least = time + shifts.front(), greatest = time + shifts.back();
    while (first_ + entered_.size() < edges.size() && edges[first_ + entered_.size()] <= greatest) enter();
    for (; oldest_ < edges.size() && edges[oldest_] <= least; ++oldest_)
      add(entered_[oldest_ - first_], oldest_ + 1);

    uint64_t sum = oldest_ > 0 ? shifts.size() * exposure_.totals_[oldest_ - 1] : 0;
    if (oldest_ % 2 == 1)
      sum += exposure_.shifts_.sum(0, shifts.size()) + shifts.size() * time_between(edges[oldest_ - 1], time);
    if (oldest_ == first_ + entered_.size()) return sum;

    const uint64_t x = time_between(edges.front(), greatest), q = x / step_, r = x % step_;
    sum += all_.signs * (step_ * triangle(q) + q * r) - steps_ * x - q * all_.phases + constants_;
    Sums lower;
    for (size_t node = r >> bucket_bits_; node > 0; node &= node - 1) lower += tree_[node];
    sum += lower.signs * r - lower.phases;
    for (size_t edge = latest_[r >> bucket_bits_]; edge != kNone && edge >= oldest_;) {
      const Entered& each = entered_[edge - first_];
      sum += sign_of(edge) * (std::max(r, each.phase) - each.phase);
      edge = each.earlier;
    }
    return sum;
  }

 private:
  static constexpr size_t kNone = SIZE_MAX;

  struct Sums {
    uint64_t signs = 0;
    uint64_t phases = 0;
    void operator+=(Sums other) {
      signs += other.signs;
      phases += other.phases;
    }
  };
  struct Entered {
    uint64_t steps;
    uint64_t phase;
    size_t earlier;  // The edge before it in its bucket.
  };

  static uint64_t sign_of(size_t edge) { return 1 - 2 * (edge % 2); }

  void enter() {
    const size_t edge = first_ + entered_.size();
    const uint64_t time = time_between(exposure_.edges_.front(), exposure_.edges_[edge]),
                   phase = time % step_;
    add(entered_.emplace_back(time / step_, phase, std::exchange(latest_[phase >> bucket_bits_], edge)),
        edge);
  }

  // With the sign of the edge `like`.
  void add(const Entered& edge, size_t like) {
    const uint64_t sign = sign_of(like);
    const Sums own{sign, sign * edge.phase};
    all_ += own;
    steps_ += sign * edge.steps;
    constants_ += sign * (step_ * (triangle(edge.steps) - edge.steps) + edge.steps * edge.phase);
    for (size_t node = (edge.phase >> bucket_bits_) + 1; node < tree_.size(); node += node & -node)
      tree_[node] += own;
  }

  const Exposure& exposure_;
  const uint64_t step_;
  const size_t first_;
  size_t oldest_;  // Among the shifts. Earlier edges lie before them all.
  const int bucket_bits_;
  std::vector<Entered> entered_;
  Sums all_;  // These four are over the edges among the shifts.
  uint64_t steps_ = 0;
  uint64_t constants_ = 0;
  std::vector<Sums> tree_;
  std::vector<size_t> latest_;  // For each bucket, its last edge.
};

Exposure::Exposure(const Shifts& shifts, const TimeSet& later) : shifts_(shifts) {
  edges_.reserve(2 * later.size());
  totals_.reserve(2 * later.size());
  uint64_t total = 0;
  for (const auto& [start, end] : later) {
    edges_.push_back(start);
    edges_.push_back(end);
    totals_.push_back(total);
    totals_.push_back(total += time_between(start, end));
  }
}

size_t Exposure::edges_up_to(Nanos time) const {
  return std::ranges::upper_bound(edges_, time) - edges_.begin();
}

Nanos Exposure::of(const TimeSet& times) const {
  if (times.empty()) return 0;
  auto over_times = [&](auto up_to) {
    uint64_t sum = 0;
    for (const auto& [start, end] : times) {
      sum -= up_to(start);
      sum += up_to(end);
    }
    return static_cast<Nanos>(sum);
  };
  const std::vector<Nanos>& all = shifts_.all();
  const Nanos start = shifted(times.front().start, all.front()), end = shifted(times.back().end, all.back());
  if (start == end) return 0;  // All lie beyond the last time there is.
  size_t passed = edges_up_to(start);
  const size_t reached = edges_up_to(end) - passed;
  const auto among =
      static_cast<size_t>(expr::Wide{reached} * (all.back() - all.front()) / time_between(start, end));
  const size_t asked = 2 * times.size();
  if (shifts_.step() && end < kAllTime.end &&
      asked * std::min(among, all.size()) > kWalkedForCombed * (asked + reached)) {
    Comb comb(*this, passed, among);
    return over_times([&](Nanos time) { return comb.before(time); });
  }
  return over_times([&](Nanos time) {
    while (passed < edges_.size() && edges_[passed] <= shifted(time, all.front())) ++passed;
    return before(time, passed);
  });
}

// The time of `later` before `time` plus a shift, summed over the shifts. Between two edges that is linear in
// the shift, so all the shifts there are taken at once.
uint64_t Exposure::before(Nanos time, size_t edges_passed) const {
  const std::vector<Nanos>& all = shifts_.all();
  uint64_t sum = 0;
  for (size_t first = 0, edge = edges_passed; first < all.size(); ++edge) {
    if (const Nanos reached = shifted(time, all[first]); edge < edges_.size() && edges_[edge] <= reached)
      edge = std::ranges::upper_bound(edges_.begin() + edge, edges_.end(), reached) - edges_.begin();
    const size_t end =
        edge < edges_.size()
            ? shifts_.first_from(std::min<uint64_t>(time_between(time, edges_[edge]), kMaxOffset + 1))
            : all.size();
    if (edge > 0) sum += (end - first) * totals_[edge - 1];
    if (edge % 2 == 1) sum += shifts_.sum(first, end) + (end - first) * time_between(edges_[edge - 1], time);
    first = end;
  }
  return sum;
}

}  // namespace corrow
