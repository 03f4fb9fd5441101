#pragma once

#include <algorithm>

#include "etcd/quorum.h"

// Members of etcd 3.4 and 3.5 work together, but once all run 3.5, one of 3.4 can never join again.
namespace corrow::etcd {

// The 4 of etcd 3.4, which comes with Corrow.
constexpr uint32_t kBundledSeries = 4;

// Of the etcdctl on the PATH, which comes with its etcd; 0 if it does not say. Throws kInput for a release
// that Corrow can't use.
uint32_t installed_series();

inline uint32_t series_of(const Report& report) { return std::max(report.etcd_series(), kBundledSeries); }
// Among the nodes of `seats` that have reported; 0 if none has.
uint32_t oldest_series(const std::vector<Seat>& seats, const Reports& reports);

}  // namespace corrow::etcd
