#pragma once

#include <cstring>
#include <memory>
#include <span>
#include <string_view>

namespace corrow {

// Bytes that are not cleared first, followed by zeros that a wide load may run into.
class Buffer {
 public:
  static constexpr size_t kPadding = 192;

  explicit Buffer(size_t size) : size_(size), data_(std::make_unique_for_overwrite<char[]>(size + kPadding)) {
    std::memset(data_.get() + size, 0, kPadding);
  }

  size_t size() const { return size_; }
  size_t bytes() const { return size_ + kPadding; }
  const char* data() const { return data_.get(); }
  std::string_view view() const { return {data(), size_}; }

  template <class T>
  std::span<T> as() {
    return {reinterpret_cast<T*>(data_.get()), size_ / sizeof(T)};
  }
  template <class T>
  std::span<const T> as() const {
    return {reinterpret_cast<const T*>(data_.get()), size_ / sizeof(T)};
  }

 private:
  size_t size_;
  std::unique_ptr<char[]> data_;
};

}  // namespace corrow
