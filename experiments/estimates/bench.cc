// Nanoseconds for one estimate of some formulas: alone, and in batches that are gathered by code.
// Link it with corrow_expr and corrow_base, as experiments/index/build does.
#include <ctime>
#include <print>
#include <random>

#include "expr/estimate.h"
#if __has_include("expr/estimates.h")
#include "expr/estimates.h"
#define BATCHES
#endif
using namespace corrow::expr;

double least_ns(size_t count, auto work) {
  auto now = [] { timespec t; clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t); return t.tv_sec * 1e9 + t.tv_nsec; };
  double least = 1e18;
  for (int turn = 0; turn < 9; ++turn) { const double start = now(); work(); least = std::min(least, now() - start); }
  return least / count;
}

int main() {
  std::mt19937 random;
  std::vector<uint8_t> codes(1 << 16);
  for (uint8_t& code : codes) code = random();
  std::vector<Estimate> book;
  for (int code = 0; code < 256; ++code) book.push_back({{code * 0.1, code * 0.1 + 0.1}, false});
  volatile int sink = 0;
  for (const char* text : {"(shape - 0.3)**2 * 140 + (rise - 7)**2 * 0.3 < 1",
                           "hits**0.99 * 1.01 / (1 + 0.03 * (r / 1700 mm)**2) < 12",
                           "sqrt((x - 3 mm)**2 + (y - 2 mm)**2 + (z + 1 mm)**2) < 20 mm",
                           "sqrt(((prompt.x + delayed.x) / 2)**2 + ((prompt.y + delayed.y) / 2)**2 + ((prompt.z + delayed.z) / 2)**2) < 20 mm",
                           "line_distance(prompt, x, y, z, ux, uy, uz) < 9 mm", "energy < 3"}) {
    const Estimator estimator(parse_cut({"cut", text}, {.context = Context::kVeto}));
    const size_t count = 1 << 14;
    std::print("{:6.1f}", least_ns(count, [&] {
      for (size_t row = 0; row < count; ++row) sink = estimator([&](size_t input) { return book[codes[row + 999 * input]]; }).can_be(true);
    }));
#ifdef BATCHES
    std::vector<Estimates> inputs(estimator.inputs().size());
    for (const bool remembers : {false, true})
      std::print(" {:6.1f}", least_ns(count, [&] {
        Estimator::Memo memo;
        for (size_t row = 0; row < count; row += 64) {
          for (size_t input = 0; input < inputs.size(); ++input) {
            const uint8_t* own = &codes[row + 999 * input];
            Estimates& lanes = inputs[input];
            lanes.clear(false);
            for (size_t lane = 0; lane < 64; ++lane) lanes.set(lane, book[own[lane]]);
            if (remembers) lanes.codes = own;
          }
          sink = estimator(inputs, 64, memo)[0].can_be(true);
        }
      }));
#endif
    std::println("  {} steps: {}", estimator.steps(), text);
  }
}
