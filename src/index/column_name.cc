#include "index/column_name.h"

#include <utf8_validity.h>

namespace corrow {

std::string name_in_utf8(std::string_view stored) {
  if (utf8_range::IsStructurallyValid(stored)) return std::string(stored);
  std::string name;
  for (const unsigned char letter : stored) {
    if (letter >= 0x80) name += static_cast<char>(0xC0 | letter >> 6);
    name += static_cast<char>(letter >= 0x80 ? 0x80 | (letter & 0x3F) : letter);
  }
  return name;
}

}  // namespace corrow
