#pragma once

#include <functional>

#include "base/api.h"
#include "base/meter.h"
#include "index/timeline.h"
#include "worker/admission.h"

namespace corrow {

// Answers a request for live time or rates: see live_time/inquiry.h. `start` begins each of its searches, and
// all else that it holds goes on `share`. It counts as the one call that `ticket` stands for.
std::unique_ptr<Download> inquiry_download(Json request, std::shared_ptr<const Timeline> timeline,
                                           Admission::Ticket ticket, std::shared_ptr<Meter::Share> share,
                                           std::function<std::unique_ptr<Download>(const Json&)> start);

}  // namespace corrow
