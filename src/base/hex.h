#pragma once

#include <charconv>
#include <format>
#include <optional>

#include "base/types.h"

namespace corrow {

inline std::string to_hex(std::string_view bytes) {
  std::string text;
  for (unsigned char byte : bytes) text += std::format("{:02x}", byte);
  return text;
}

inline std::optional<Bytes> from_hex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  Bytes bytes;
  for (const char* digits = text.begin(); digits != text.end(); digits += 2) {
    unsigned char byte = 0;
    if (std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) return std::nullopt;
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

}  // namespace corrow
