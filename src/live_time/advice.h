#pragma once

#include "live_time/parts.h"

// What refusals tell the user to add.
namespace corrow {

// A longer message would be cut.
inline constexpr size_t kMostListed = 10;

struct Silence {
  std::optional<size_t> part;  // Nullopt: the whole detector.
  Interval times;
};

// Such as "for 12.5 s, from 2026-01-01T10:00:00.25 in run 7".
std::string when(Interval times, const Timeline& timeline);

// The TOML that declares the first kMostListed of them off.
std::string as_off(const Detector& detector, std::span<const Silence> silences);

// The TOML that lists the values which these labels have in each of the columns.
std::string as_parts(std::span<const std::string> columns, std::span<const Label> labels);

}  // namespace corrow
