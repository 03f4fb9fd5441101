#include "base/api.h"

#include "base/meter.h"

namespace corrow {

std::shared_ptr<Meter> meter_of(const Caller& caller) {
  return caller.meter ? caller.meter
                      : std::make_shared<Meter>(std::make_shared<RequestMemory>(), caller.user, caller.gone);
}

}  // namespace corrow
