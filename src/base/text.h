#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace corrow {

// The number at the start of `text`, or 0 if there is none. For keys and names that Corrow made itself.
template <class Number>
Number leading_number(std::string_view text, int base = 10) {
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number, base);
  return number;
}

// HOST:PORT, with an IPv6 host in brackets.
inline std::string host_and_port(std::string_view host, uint16_t port) {
  const std::string name(host);
  return (name.contains(':') ? "[" + name + "]:" : name + ":") + std::to_string(port);
}

}  // namespace corrow
