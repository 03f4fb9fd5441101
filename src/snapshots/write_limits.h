#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/types.h"

// What a write may hold. docs/loading.md states these.
namespace corrow::dataset {

inline constexpr size_t kMaxRecordBytes = 16 << 20;
inline constexpr size_t kMaxAppendBytes = 512 << 20;
inline constexpr size_t kMaxRunsInLoad = 50'000;
// Each run has buffers and a schema of its own, and all are published together.
inline constexpr size_t kMaxRunColumnsInLoad = 2'000'000;
inline constexpr size_t kMaxRecordedIntervals = 50'000;
inline constexpr size_t kMaxColumns = 1000;
inline constexpr size_t kMaxNameBytes = 128;
// A dataset of late writes has its origin's name, cut short if need be, then this and eight digits.
inline constexpr std::string_view kLateInfix = ".late-";
inline constexpr size_t kLateSuffixBytes = kLateInfix.size() + 8;

// A live run's watermark moves at most this far, unless the batch says when it starts.
inline constexpr Nanos kLongestImpliedStep = std::chrono::nanoseconds(1h).count();
// A write may end this far past the present, unless it says that the future is meant. Time scales such as TAI
// and GPS lead UTC by less.
inline constexpr Nanos kLongestLead = std::chrono::nanoseconds(2min).count();

inline std::string prefix_of_offers(const std::string& dataset) {
  return dataset.substr(0, kMaxNameBytes - kLateSuffixBytes).append(kLateInfix);
}

}  // namespace corrow::dataset
