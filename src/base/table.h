#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/address.h"
#include "base/types.h"

namespace corrow {

// The numbers are stored.
enum class Type : uint8_t {
  kBool = 0,
  kInt8 = 1,
  kInt16 = 2,
  kInt32 = 3,
  kInt64 = 4,
  kUInt8 = 5,
  kUInt16 = 6,
  kUInt32 = 7,
  kUInt64 = 8,
  kFloat32 = 9,
  kFloat64 = 10,
  kAddress = 11,
};

// Calls `visitor` with a value of the C++ type that holds `type`.
template <class Visitor>
decltype(auto) visit_type(Type type, Visitor&& visitor) {
  switch (type) {
    case Type::kBool:
      return visitor(bool{});
    case Type::kInt8:
      return visitor(int8_t{});
    case Type::kInt16:
      return visitor(int16_t{});
    case Type::kInt32:
      return visitor(int32_t{});
    case Type::kInt64:
      return visitor(int64_t{});
    case Type::kUInt8:
      return visitor(uint8_t{});
    case Type::kUInt16:
      return visitor(uint16_t{});
    case Type::kUInt32:
      return visitor(uint32_t{});
    case Type::kUInt64:
      return visitor(uint64_t{});
    case Type::kFloat32:
      return visitor(float{});
    case Type::kFloat64:
      return visitor(double{});
    case Type::kAddress:
      return visitor(Address{});
  }
  std::unreachable();
}

inline size_t width(Type type) {
  return visit_type(type, [](auto value) { return sizeof(value); });
}
inline bool is_float(Type type) { return type == Type::kFloat32 || type == Type::kFloat64; }
std::string_view type_name(Type type);

struct Field {
  std::string name;
  Type type = Type::kInt64;
  auto operator<=>(const Field&) const = default;
};
using Schema = std::vector<Field>;

struct Column {
  Field field;
  Bytes data;   // Fixed-width values; a bool is one byte.
  Bytes valid;  // One byte a row, 0 for null; empty if no row is null. Stored events have no nulls.

  template <class T>
  std::span<const T> values() const {
    return {reinterpret_cast<const T*>(data.data()), data.size() / sizeof(T)};
  }
  template <class T>
  std::span<T> values() {
    return {reinterpret_cast<T*>(data.data()), data.size() / sizeof(T)};
  }
};

// Columns of equal length. The core's own, so that it builds without Arrow.
struct Table {
  size_t rows = 0;
  std::vector<Column> columns;

  // `rows` rows of zeros.
  static Table zeros(const Schema& schema, size_t rows = 0);
  Schema schema() const;
  size_t bytes() const;
  // Null if there is no such column.
  const Column* find(std::string_view name) const;
  Column* find(std::string_view name);
  Table slice(size_t first, size_t count) const;
  Table take(std::span<const uint32_t> indices) const;
  // `other` must have the same schema.
  void append(const Table& other);
};

struct TableRange {
  const Table* table = nullptr;
  size_t first = 0;
  size_t rows = 0;
};
// The ranges' rows, one range after another. All their tables have `schema`.
Table concatenate(const Schema& schema, std::span<const TableRange> ranges);

// Raw records, one a row, viewed in place. An event without a record has nullopt.
struct RawColumn {
  std::vector<std::optional<std::string_view>> records;
  std::shared_ptr<const void> owner;  // Keeps the viewed bytes alive.
};

}  // namespace corrow
