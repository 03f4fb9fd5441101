#pragma once

#include <vector>

#include "cluster.pb.h"

namespace corrow::cluster {

// Each number is below 2^32 - 1.
NumberSet set_of(std::vector<uint32_t> numbers);
std::vector<uint32_t> numbers_in(const NumberSet& set);

bool contains(const NumberSet& set, uint32_t number);
inline bool is_empty(const NumberSet& set) { return set.bounds().empty(); }

NumberSet operator|(const NumberSet& a, const NumberSet& b);
NumberSet operator&(const NumberSet& a, const NumberSet& b);
NumberSet operator-(const NumberSet& a, const NumberSet& b);

}  // namespace corrow::cluster
