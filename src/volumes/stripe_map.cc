#include "volumes/stripe_map.h"

#include <algorithm>

namespace corrow::cluster {

Address from_record(const Stripes::Cell& cell) {
  return {cell.volume(), cell.object(), cell.fragment(), cell.offset(), cell.length(), cell.checksum()};
}

Stripes::Cell to_record(const Address& address) {
  Stripes::Cell cell;
  cell.set_volume(address.volume);
  cell.set_object(address.object);
  cell.set_fragment(address.fragment);
  cell.set_offset(address.offset);
  cell.set_length(address.length);
  cell.set_checksum(address.checksum);
  return cell;
}

StripeMap::StripeMap(const Stripes& stripes) : objects_(numbers_in(stripes.objects())) {
  for (const uint32_t length : stripes.lengths()) object_starts_.push_back(object_starts_.back() + length);
  for (const Stripes::Cell& cell : stripes.cells()) {
    cells_.push_back(from_record(cell));
    cell_starts_.push_back(cell_starts_.back() + cell.length());
  }
  check(object_starts_.size() == objects_.size() + 1 && object_starts_.back() == cell_starts_.back(),
        "the cells hold just the objects");
}

std::optional<std::vector<Address>> StripeMap::translate(const Address& address) const {
  const size_t index = std::ranges::lower_bound(objects_, address.object) - objects_.begin();
  if (index == objects_.size() || objects_[index] != address.object) return std::nullopt;
  uint64_t at = object_starts_[index] + address.offset;
  const uint64_t end = at + address.length;
  if (end > object_starts_[index + 1]) return std::nullopt;
  std::vector<Address> pieces;
  while (at < end) {
    const size_t cell = std::ranges::upper_bound(cell_starts_, at) - cell_starts_.begin() - 1;
    Address& piece = pieces.emplace_back(cells_[cell]);
    piece.offset += at - cell_starts_[cell];
    piece.length = std::min(end, cell_starts_[cell + 1]) - at;
    piece.checksum = 0;
    at += piece.length;
  }
  return pieces;
}

Address StripeMap::whole(ObjectId object) const {
  const auto found = std::ranges::equal_range(objects_, object.number);
  const auto start = [&](auto at) { return object_starts_[at - objects_.begin()]; };
  return {object.volume, object.number, 0, 0,
          static_cast<uint32_t>(start(found.end()) - start(found.begin()))};
}

size_t StripeMap::bytes() const {
  return objects_.size() * (sizeof(uint32_t) + sizeof(uint64_t)) +
         cells_.size() * (sizeof(Address) + sizeof(uint64_t));
}

}  // namespace corrow::cluster
