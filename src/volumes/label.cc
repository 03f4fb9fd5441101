#include "volumes/label.h"

#include "base/address.h"
#include "base/plain.h"

namespace corrow::cluster {
namespace {

constexpr uint32_t kMagic = 0x4c575243;  // "CRWL"

struct Trailer {
  uint32_t length = 0;
  uint32_t checksum = 0;
  uint32_t magic = 0;
};
static_assert(sizeof(Trailer) == kLabelTrailerBytes);

}  // namespace

void append_label(Bytes& object, std::string_view label) {
  const Trailer trailer{static_cast<uint32_t>(label.size()), checksum(label), kMagic};
  object += label;
  object += bytes_of(std::span(&trailer, 1));
}

Bytes read_label(FragmentFile& object) {
  Trailer trailer;
  if (object.length() < sizeof(trailer)) return {};
  const uint32_t end = object.length() - sizeof(trailer);
  object.read_blocks(end, room_in(std::span(&trailer, 1)));
  if (trailer.magic != kMagic || trailer.length > end) return {};
  Bytes label(trailer.length, '\0');
  object.read_blocks(end - trailer.length, label);
  return checksum(label) == trailer.checksum ? label : Bytes();
}

}  // namespace corrow::cluster
