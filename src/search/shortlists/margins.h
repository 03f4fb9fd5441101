#pragma once

#include "search/exact/scan.h"

namespace corrow {

// Envelope::around(), with margins that suit the data in `rows`. A wide margin costs nothing where pairs are
// rare. Where they are not, one limit can multiply them: a radius that takes in the detector's wall, say.
Envelope envelope_for(const Question& question, std::span<const Envelope* const> relatives, RowRange rows,
                      Reader& asker);

}  // namespace corrow
