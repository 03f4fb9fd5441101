#pragma once

#include <cstdint>

#include "etcd/options.h"

// Each restore starts a generation of the catalog, which must outrank every log that an old disk may bring
// back.
namespace corrow::etcd {

// The highest generation that this node has had. It is kept outside the member's folder, since a restore
// follows the loss of those. A file that can't be read or written costs only this node's say.
class HighestGeneration {
 public:
  explicit HighestGeneration(const EtcdOptions& options);

  uint32_t get() const { return highest_; }
  void note(uint32_t generation);

 private:
  const EtcdOptions& options_;
  uint32_t highest_ = 0;
};

// All that can order two restores if every node has forgotten the first.
uint32_t generation_by_clock();

}  // namespace corrow::etcd
