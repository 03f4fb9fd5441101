#pragma once

#include <functional>

#include "base/api.h"
#include "worker/admission.h"

namespace corrow {

// Answers a request for rates by two searches on one snapshot, which `start` begins: one for the counts, and
// then one for their live times. So these are just what `live_time` gives, and are refused when that is.
// With `by`, a search between them finds the values whose prompts are in no pair. `admit` makes room for the
// answer's rows.
std::unique_ptr<Download> rates_download(Json request, std::function<std::unique_ptr<Download>(Json)> start,
                                         std::function<Admission::Ticket(size_t rows)> admit);

}  // namespace corrow
