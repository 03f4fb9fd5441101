#pragma once

#include "live_time/silences.h"

// What refusals tell the user to do. Each option holds what the search has already, so it can replace that.
namespace corrow {

// The option `efficiency`, with these names too.
std::string efficiency_with(const SearchSpec& search, std::set<std::string> names);

// How to leave `silent` out of the search, whose scope is `times`.
std::string leaving_out(const SearchSpec& search, const TimeSet& times, const TimeSet& silent);

// Throws kInput, since no event passes `cut` in `silences`. `part` is empty for the whole detector, and
// `names` would settle it as an `efficiency`.
[[noreturn]] void refuse_silent_cut(const Plan& plan, std::string_view cut, std::string_view part,
                                    std::span<const Silences::Silence> silences, const TimeSet& times,
                                    const std::set<std::string>& names);

}  // namespace corrow
