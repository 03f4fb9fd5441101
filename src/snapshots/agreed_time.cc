#include "snapshots/agreed_time.h"

#include "base/error.h"

namespace corrow::dataset {

AgreedTime::AgreedTime(const DatasetOptions& options) {
  try {
    then_ = options.agreed_clock();
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
  }
  asked_ = Clock::now();
}

std::optional<Nanos> AgreedTime::now() const {
  return then_.transform([&](Nanos then) { return then + (Clock::now() - asked_) / 1ns; });
}

}  // namespace corrow::dataset
