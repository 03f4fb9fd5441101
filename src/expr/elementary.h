#pragma once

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

}  // namespace corrow::expr::elementary
