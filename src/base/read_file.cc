#include "base/read_file.h"

#include <fstream>

namespace corrow {

Bytes read_file(const std::filesystem::path& path, Fault if_unreadable) {
  std::error_code unreadable;
  const size_t size = file_size(path, unreadable);
  Bytes content(unreadable ? 0 : size, '\0');
  if (unreadable || !std::ifstream(path, std::ios::binary).read(content.data(), content.size())) {
    fail(if_unreadable, "can't read {}", path.string());
  }
  return content;
}

}  // namespace corrow
