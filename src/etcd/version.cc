#include "etcd/version.h"

#include <cstdio>
#include <memory>

#include "base/error.h"

namespace corrow::etcd {

uint32_t installed_series() {
  // NOLINTNEXTLINE(bugprone-command-processor)
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen("etcdctl version", "re"), pclose);
  uint32_t major = 0, series = 0, patch = 0;
  // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion)
  if (!output || std::fscanf(output.get(), "etcdctl version: %u.%u.%u", &major, &series, &patch) != 3)
    return 0;
  if (major == 3 && ((series == 4 && patch >= 16) || (series == 5 && patch >= 37))) return series;
  fail(Fault::kInput, "etcd {}.{}.{} is installed; use 3.4 from 3.4.16 on, or 3.5 from 3.5.37 on", major,
       series, patch);
}

uint32_t oldest_series(const std::vector<Seat>& seats, const Reports& reports) {
  std::vector<uint32_t> all;
  for (const Seat& seat : seats) {
    if (reports.contains(seat.node())) all.push_back(series_of(reports.at(seat.node())));
  }
  return all.empty() ? 0 : std::ranges::min(all);
}

}  // namespace corrow::etcd
