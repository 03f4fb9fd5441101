#pragma once

#include <cstdint>

namespace corrow {

// The finaliser of SplitMix64: a bijection in which each bit depends on all. Stored digests and the placement
// of volumes rest on it, so it never changes.
constexpr uint64_t mix(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace corrow
