#pragma once

#include <bit>
#include <ranges>
#include <span>
#include <string_view>
#include <type_traits>

namespace corrow {

// Structs of integers without padding are stored and sent as they lie in memory.
static_assert(std::endian::native == std::endian::little);
template <class T>
concept Plain = std::has_unique_object_representations_v<std::remove_const_t<T>>;

template <Plain T>
std::string_view bytes_of(std::span<T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

template <Plain T>
std::span<char> room_in(std::span<T> values) {
  return {reinterpret_cast<char*>(values.data()), values.size_bytes()};
}

}  // namespace corrow
