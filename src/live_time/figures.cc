#include "live_time/figures.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>

namespace corrow {
namespace {

// The quantile of a gamma distribution that lies `sigmas` from the middle. Wilson and Hilferty's cube is
// right to a millionth for a large shape, and Newton's method mends it for the others.
double gamma_quantile(double shape, double sigmas) {
  constexpr double kLargeShape = 170;
  const double share = std::erfc(-sigmas / std::numbers::sqrt2) / 2;
  double x = shape * std::pow(1 - 1 / (9 * shape) + sigmas / (3 * std::sqrt(shape)), 3);
  if (shape > kLargeShape) return x;
  for (int round = 0; round < 4 && x > 0; ++round) {
    double series = 0, term = x / shape;
    for (int n = 1; term > 1e-15 * series; ++n) series += term, term *= x / (shape + n);
    x -= series - share / std::exp((shape - 1) * std::log(x) - x - std::log(std::tgamma(shape)));
  }
  return std::max(x, 0.0);
}

}  // namespace

double live_of(const PartFigures& part) {
  return part.live_time ? (*part.live_time)["live"].get<double>() : 0;
}

bool is_live(const PartFigures& part) { return live_of(part) > 0; }

void add_live_time(Json& row, std::span<const PartFigures> parts) {
  Json recorded = 0, longest = 0;
  double count = 0, rate = 0, lives = 0, alive = 0, error = 0, errors = 0;
  for (const PartFigures& part : parts) {
    if (part.live_time == nullptr) continue;
    const Json& own = *part.live_time;
    recorded = std::max(recorded, own["recorded"]), longest = std::max(longest, own["live"]);
    const double live = own["live"], its_error = own["error"];
    errors += its_error;
    if (live == 0) continue;
    const auto pairs = static_cast<double>(part.count);
    // The parts share their probes, so their errors add.
    count += pairs, rate += pairs / live, error += pairs / live * its_error / live, lives += live, ++alive;
  }
  row["recorded"] = recorded;
  row["live"] = longest;
  row["error"] = errors / std::max(alive, 1.0);
  if (alive < 2) return;
  const double live = count > 0 ? count / rate : lives / alive;
  row["live"] = longest.is_number_float() ? Json(live) : Json(std::llround(live));
  if (count > 0) row["error"] = live * error / rate;
}

// The interval is Garwood's, for the Poisson count that has the same relative error.
void add_rate(Json& row, std::span<const PartFigures> parts, double per_count) {
  Json time;
  add_live_time(time, parts);
  row["count"] =
      std::ranges::fold_left(parts | std::views::transform(&PartFigures::count), int64_t{0}, std::plus());
  row["live"] = time["live"];
  for (const char* key : {"rate", "error", "low", "high"}) row[key] = nullptr;
  const double seconds = time["live"].get<double>() / 1e9;
  if (seconds == 0) return;
  const double rate = row["count"].get<double>() / seconds;
  double variance = std::pow(rate * time["error"].get<double>() / 1e9 / seconds, 2);
  auto lives = parts | std::views::transform([](const PartFigures& part) { return live_of(part) / 1e9; });
  const double longest = std::ranges::max(lives);
  // A part that was live only briefly may have a high rate, though it has no pair.
  for (const auto [part, live] : std::views::zip(parts, lives))
    if (live > 0)
      variance += part.count > 0 ? part.variance / live / live : part.usual_rate * (1 / live - 1 / longest);
  const double step = rate > 0 ? variance / rate : per_count / seconds;
  row["rate"] = rate;
  row["error"] = rate > 0 ? std::sqrt(variance) : 1 / seconds;
  row["low"] = rate > 0 ? step * gamma_quantile(rate / step, -1) : 0;
  row["high"] = step * gamma_quantile(rate / step + 1, 1);
}

}  // namespace corrow
