#include "load/likeness.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace corrow::dataset {
namespace {

constexpr size_t kBlocks = 32;
constexpr size_t kSample = kBlocks * kBlocks;
constexpr double kPlaceOfNaN = -2;

// In blocks, so that events which have changed places are mostly sampled together.
std::vector<uint32_t> sample_of(size_t count) {
  std::vector<uint32_t> indices;
  for (size_t index = 0; index < std::min(count, kSample); ++index)
    indices.push_back(count <= kSample ? index : index / kBlocks * count / kBlocks + index % kBlocks);
  return indices;
}

}  // namespace

double Likeness::Curve::operator()(double value) const {
  if (std::isnan(value)) return kPlaceOfNaN;
  if (from.empty()) return 0;
  const double step = to.front() <= to.back() ? 1 : -1;
  if (value < from.front()) return to.front() - step;
  if (value > from.back()) return to.back() + step;
  const size_t next = std::ranges::lower_bound(from, value) - from.begin();
  if (from[next] == value) return to[next];
  return std::lerp(to[next - 1], to[next], (value - from[next - 1]) / (from[next] - from[next - 1]));
}

Likeness::Likeness(const SharedColumn& column, Stretch matches, size_t stored_rows)
    : column_(column), stored_rows_(stored_rows) {
  mark_scale();
  std::vector<Match> sample;
  for (const uint32_t index : sample_of(matches.size())) sample.push_back(matches[index]);

  calibration_ = scale_;
  double least = column.keeps(sample) ? 0 : misfit(scale_, sample);
  for (const bool reversed : {false, true}) {
    if (least == 0) break;
    Curve curve = by_rank(sample, reversed);
    if (const double own = misfit(curve, sample); own + 1 < least) {
      least = own;
      is_by_rank_ = true;
      calibration_ = std::move(curve);
    }
  }

  std::vector<double> distances;
  for (const Match match : sample) distances.push_back(distance(match));
  const auto usual = distances.begin() + static_cast<ptrdiff_t>((distances.size() - 1) * 9 / 10);
  std::ranges::nth_element(distances, usual);
  const auto marks = static_cast<double>(scale_.from.size());
  // Five times the spread of a normal error, and what a curve may be off between its points.
  tolerance_ = 3 * *usual + marks / kSample;
  follows_ = 3 * *usual < marks;
}

void Likeness::mark_scale() {
  std::vector<double> values;
  for (const uint32_t at : sample_of(stored_rows_))
    if (const double value = column_.stored_number(at); !std::isnan(value)) values.push_back(value);
  std::ranges::sort(values);
  for (const auto equal : values | std::views::chunk_by(std::equal_to())) {
    if (!scale_.from.empty()) resolution_ = std::min(resolution_, equal.front() - scale_.from.back());
    scale_.to.push_back(static_cast<double>(scale_.from.size()));
    scale_.from.push_back(equal.front());
    shares_.push_back(static_cast<double>(equal.size() - 1) / static_cast<double>(values.size()));
  }
}

Likeness::Curve Likeness::by_rank(Stretch sample, bool reversed) const {
  std::vector<double> values;
  std::vector<double> places;
  for (const Match match : sample) {
    if (std::isnan(column_.given_number(match.row)) || std::isnan(column_.stored_number(match.at))) continue;
    values.push_back(column_.given_number(match.row));
    places.push_back(stored(match.at));
  }
  std::ranges::sort(values);
  std::ranges::sort(places);
  if (reversed) std::ranges::reverse(places);
  Curve curve;
  for (size_t rank = 0; const auto equal : values | std::views::chunk_by(std::equal_to())) {
    curve.from.push_back(equal.front());
    curve.to.push_back(places[rank + equal.size() / 2]);
    rank += equal.size();
  }
  return curve;
}

// A neighbour's value will do, since all events may have changed places.
double Likeness::misfit(const Curve& curve, Stretch sample) const {
  double sum = 0;
  for (const Match match : sample) {
    const double place = curve(column_.given_number(match.row));
    double nearest = INFINITY;
    for (size_t at = std::max(match.at, 1U) - 1; at < std::min<size_t>(match.at + 2, stored_rows_); ++at)
      nearest = std::min(nearest, std::abs(place - stored(at)));
    sum += std::log1p(nearest);
  }
  return sum;
}

// Values that go by rank land on the very marks, and shuffled ones on stored values.
double Likeness::grain(uint32_t at) const {
  const bool is_mark = is_by_rank_ && std::ranges::binary_search(scale_.from, column_.stored_number(at));
  return std::max(width(at), is_mark ? 1 : std::min(1.0, kSample / static_cast<double>(stored_rows_)));
}

double Likeness::width(uint32_t at) const {
  const double value = column_.stored_number(at);
  const auto marks = static_cast<double>(scale_.from.size());
  if (std::isnan(value)) return marks + 1;  // Fits that fail are alike, whichever events they are of.
  const size_t next = std::ranges::lower_bound(scale_.from, value) - scale_.from.begin();
  if (next == scale_.from.size()) return 1;
  const double repeated = scale_.from[next] == value ? shares_[next] * marks : 0;
  return std::max(repeated, next == 0 ? 1 : resolution_ / (scale_.from[next] - scale_.from[next - 1]));
}

}  // namespace corrow::dataset
