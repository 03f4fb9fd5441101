#pragma once

#include "snapshots/options.h"

namespace corrow::dataset {

// The present by several machines' clocks, carried on by this node's monotonic one. It dates a change.
class AgreedTime {
 public:
  // Unknown, for a change that supersedes no snapshot.
  AgreedTime() = default;
  // It asks other nodes, so make it before the transaction. It is unknown if too few answer.
  explicit AgreedTime(const DatasetOptions& options);

  std::optional<Nanos> now() const;

 private:
  std::optional<Nanos> then_;
  Clock::time_point asked_;
};

}  // namespace corrow::dataset
