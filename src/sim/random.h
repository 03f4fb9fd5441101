#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

#include "base/mix.h"

namespace corrow::sim {

struct Vector {
  float x = 0;
  float y = 0;
  float z = 0;

  Vector operator+(Vector other) const { return {x + other.x, y + other.y, z + other.z}; }
  Vector operator*(float factor) const { return {x * factor, y * factor, z * factor}; }
  float dot(Vector other) const { return x * other.x + y * other.y + z * other.z; }
};

// SplitMix64. Seeding it is free, so every process in every second has a stream of its own.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  // An independent stream for each `key`.
  Random fork(uint64_t key) const { return Random(Random(*this).bits() ^ Random(~key).bits()); }

  uint64_t bits() { return mix(state_ += 0x9e3779b97f4a7c15); }

  // In (0, 1].
  double uniform() { return static_cast<double>(static_cast<int64_t>(bits() >> 11) + 1) * 0x1p-53; }
  double uniform(double low, double high) { return low + (high - low) * uniform(); }
  double log_uniform(double low, double high) { return low * std::pow(high / low, uniform()); }
  bool chance(double probability) { return uniform() <= probability; }
  double exponential(double mean) { return -mean * std::log(uniform()); }

  // Falls by e for every `scale` from `low`, and stops at `high`.
  double falling(double low, double high, double scale) {
    return low - scale * std::log(uniform(std::exp((low - high) / scale), 1));
  }

  double normal() {
    const double radius = std::sqrt(exponential(2));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }

  unsigned poisson(double mean) {
    unsigned count = 0;
    while ((mean -= exponential(1)) > 0) ++count;
    return count;
  }

  // Uniform in the unit ball.
  Vector in_ball() {
    while (true) {
      const Vector point{signed_unit(), signed_unit(), signed_unit()};
      if (const float square = point.dot(point); square <= 1 && square > 0) return point;
    }
  }

  Vector direction() {
    const Vector point = in_ball();
    return point * (1 / std::sqrt(point.dot(point)));
  }

  Vector scatter(double sigma) {
    const auto one = [&] { return static_cast<float>(sigma * normal()); };
    return {one(), one(), one()};
  }

 private:
  float signed_unit() { return static_cast<float>(static_cast<int64_t>(bits())) * 0x1p-63F; }

  uint64_t state_;
};

}  // namespace corrow::sim
