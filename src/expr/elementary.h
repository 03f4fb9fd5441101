#pragma once

#include <cstddef>
#include <vector>

// The functions that IEEE 754 leaves to each C library, which differ in the last bit between releases and
// processors. These give the same bits on every machine: the float64 nearest to the 113-bit result.
namespace corrow::expr::elementary {

double exp(double x);
double log(double x);
double log10(double x);
double sin(double x);
double cos(double x);
double asin(double x);
double acos(double x);
double atan(double x);
double tanh(double x);
double atan2(double y, double x);
double pow(double x, double y);

// A number to 106 bits, as a sum.
struct Precise {
  double high;
  double low;
};

// The same to 113 bits. `high` has only 22, so that its multiples are exact.
struct Period {
  double high;
  double middle;
  double low;
};

// For elementary_kernels.h.
struct Tables {
  static constexpr size_t kSteps = 256;
  static const Tables& get();

  Precise pi;
  Precise log_of_two;
  Precise log10_of_e;
  Period exp_step;                    // log(2) / kSteps
  Period angle_step;                  // A right angle / kSteps
  std::vector<Precise> powers;        // 2 ** (i / kSteps)
  std::vector<Precise> logarithms;    // log(i / kSteps)
  std::vector<Precise> arc_tangents;  // atan(i / kSteps)
  std::vector<Precise> sines;         // sin(i * angle_step), for a whole turn
};

}  // namespace corrow::expr::elementary
