#pragma once

#include <cstdlib>
#include <random>
#include <ranges>
#include <string>

namespace corrow {

// Seeded, so a failure repeats.
class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  uint64_t bits() { return engine_(); }
  uint64_t below(uint64_t limit) { return engine_() % limit; }
  bool one_in(uint64_t chances) { return below(chances) == 0; }
  double between(double low, double high) { return std::uniform_real_distribution(low, high)(engine_); }
  double exponential() { return std::exponential_distribution()(engine_); }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// The first `count`. For a longer hunt, set CORROW_SEEDS=100-200.
inline auto seeds(uint64_t count) {
  const char* const wanted = std::getenv("CORROW_SEEDS");
  if (!wanted) return std::views::iota(uint64_t{0}, count);
  const std::string text = wanted;
  return std::views::iota(uint64_t{std::stoul(text)}, uint64_t{std::stoul(text.substr(text.find('-') + 1))});
}

}  // namespace corrow
