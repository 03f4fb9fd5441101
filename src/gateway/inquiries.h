#pragma once

#include <functional>

#include "base/api.h"
#include "index/timeline.h"
#include "worker/admission.h"

namespace corrow {

// Answers a request for live time or rates: see live_time/inquiry.h. `start` begins each of its searches, and
// `admit` makes room for the answer's rows. It counts as the one call that `ticket` stands for.
std::unique_ptr<Download> inquiry_download(Json request, std::shared_ptr<const Timeline> timeline,
                                           Admission::Ticket ticket,
                                           std::function<std::unique_ptr<Download>(Json)> start,
                                           std::function<Admission::Ticket(size_t rows)> admit);

}  // namespace corrow
