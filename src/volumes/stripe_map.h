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
  // All of an object. It has no bytes if the map lacks it.
  Address whole(ObjectId object) const;
  // Roughly the memory that it takes.
  size_t bytes() const;

 private:
  std::vector<uint32_t> objects_;
  std::vector<uint64_t> object_starts_ = {0};  // And the end of the last.
  std::vector<Address> cells_;
  std::vector<uint64_t> cell_starts_ = {0};
};

// A map is stored as an object that is only a label: this mark, and then its Stripes.
inline constexpr std::string_view kMapMark = "CRWM";
inline Address address_of_map(ObjectId object, std::string_view stripes) {
  return {object.volume,    object.number, 0, kMapMark.size(), static_cast<uint32_t>(stripes.size()),
          checksum(stripes)};
}

inline void note_in(Recoding& recoding, ObjectId object) {
  NumberSet& numbers = (*recoding.mutable_objects())[object.volume];
  numbers = numbers | set_of({object.number});
}

Address from_record(const Stripes::Cell& cell);
Stripes::Cell to_record(const Address& address);

}  // namespace corrow::cluster
