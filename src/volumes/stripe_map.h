#pragma once

#include "volumes/volume.h"

namespace corrow::cluster {

// Where the bytes of a recoded volume lie. Its objects stand end to end, and are cut into cells: records of
// coded packs.
class StripeMap {
 public:
  explicit StripeMap(const Stripes& stripes);

  // The pieces that hold the bytes of `address`, in order and without checksums. Nullopt if none do.
  std::optional<std::vector<Address>> translate(const Address& address) const;
  // Roughly the memory that it takes.
  size_t bytes() const;

 private:
  std::vector<uint32_t> objects_;
  std::vector<uint64_t> object_starts_ = {0};  // And the end of the last.
  std::vector<Address> cells_;
  std::vector<uint64_t> cell_starts_ = {0};
};

Address from_record(const Stripes::Cell& cell);
Stripes::Cell to_record(const Address& address);

}  // namespace corrow::cluster
