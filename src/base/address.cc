#include "base/address.h"

#include <isa-l/crc.h>

namespace corrow {

uint32_t checksum(std::string_view bytes, uint32_t so_far) {
  const uint32_t sum =
      crc32_gzip_refl(so_far, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
#ifdef __x86_64__
  // ISA-L leaves the wide registers in use, which stalls the next narrow instruction for longer than it took.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
  return sum;
}

}  // namespace corrow
