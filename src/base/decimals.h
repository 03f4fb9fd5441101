#pragma once

#include <map>
#include <string>
#include <vector>

namespace corrow {

// 113 bits, or 34 digits: seconds since 1970 with 24 decimals.
using Quad = __float128;

// By name, the values of uploaded decimal columns, before they were rounded to the float64 that is stored.
using Decimals = std::map<std::string, std::vector<Quad>, std::less<>>;

}  // namespace corrow
