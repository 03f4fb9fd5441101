#pragma once

#include <cstring>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/plain.h"
#include "base/types.h"

namespace corrow {

// For bytes that passed their checksum and still make no sense.
inline void require_well_formed(bool holds, std::string_view claim) {
  if (!holds) [[unlikely]]
    fail(Fault::kInternal, "malformed segment: expected that {}", claim);
}

template <Plain T>
void put(Bytes& out, const T& value) {
  out += bytes_of(std::span(&value, 1));
}

template <Plain T>
void put_all(Bytes& out, const std::vector<T>& values) {
  out += bytes_of(std::span(values));
}

// Takes values off the front of some bytes, and never reads past their end.
class WireReader {
 public:
  explicit WireReader(std::string_view bytes) : rest_(bytes) {}

  bool done() const { return rest_.empty(); }

  std::string_view bytes(size_t count) {
    require_well_formed(count <= rest_.size(), "its parts fit their stated sizes");
    std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(count);
    return taken;
  }

  template <Plain T>
  T get() {
    T value{};
    bytes(sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

  template <Plain T>
  std::vector<T> get_all(size_t count) {
    std::string_view taken = bytes(count * sizeof(T));
    std::vector<T> values(count);
    taken.copy(reinterpret_cast<char*>(values.data()), taken.size());
    return values;
  }

  template <Plain T>
  void fill(std::vector<T>& values) {
    const std::string_view taken = bytes(values.size() * sizeof(T));
    taken.copy(reinterpret_cast<char*>(values.data()), taken.size());
  }

 private:
  std::string_view rest_;
};

}  // namespace corrow
