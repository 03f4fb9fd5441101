#pragma once

#include "search/live_time/shut_parts.h"

// A pair's site is where in the detector it lies, in the columns by which a cut can tell. Other pairs are put
// at each witness's site, to see whether the cut is dark there at some time. So the parts that this gives
// have whatever shape the cut gives them, however few pairs passed in them.
namespace corrow {

// Some sets of witnesses, each of all whose sites are dark at one time. `columns` are of one event.
std::vector<std::vector<const Witnesses::Record*>> witnesses_at_dark_sites(
    const Witnesses& witnesses, std::span<const Waited> waits, std::span<const expr::Input> columns,
    const RunStarts& runs);

}  // namespace corrow
