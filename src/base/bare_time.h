#pragma once

#include "base/types.h"

namespace corrow {

// A bare number counts as nanoseconds only from 2002 on. Made-up times like to start at 10^18, just before.
inline constexpr Nanos kEarliestBareTime = 1'009'843'200'000'000'000;

}  // namespace corrow
