#include "base/address.h"

#include <isa-l/crc.h>

namespace corrow {

uint32_t checksum(std::string_view bytes, uint32_t so_far) {
  return crc32_gzip_refl(so_far, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace corrow
