#pragma once

#include <algorithm>
#include <array>
#include <cstring>

#include "expr/program.h"

// The compiled form of an expression: a list of loops, each over one chunk of rows.
namespace corrow::expr {

inline constexpr size_t kMostChunkRows = 512;

// How values are held between steps. An integer takes the first that holds all its possible values.
enum class Rep : uint8_t { kBool, kInt, kUInt, kWide, kReal };

// Calls `visitor` with a value of the C++ type that holds `rep`.
template <class Visitor>
decltype(auto) visit_rep(Rep rep, Visitor&& visitor) {
  switch (rep) {
    case Rep::kBool:
      return visitor(uint8_t{});
    case Rep::kInt:
      return visitor(int64_t{});
    case Rep::kUInt:
      return visitor(uint64_t{});
    case Rep::kWide:
      return visitor(Wide{});
    case Rep::kReal:
      return visitor(double{});
  }
  std::unreachable();
}

// Where a step's output for one chunk lies in the thread's scratch memory.
struct Slot {
  uint32_t offset = 0;         // In bytes per row of a chunk.
  uint32_t step = UINT32_MAX;  // That writes it; this for none.
  auto operator<=>(const Slot&) const = default;
};

// One chunk's evaluation.
struct Frame {
  const Values* inputs;
  std::byte* scratch;
  size_t chunk;  // The most rows that a slot holds.
  size_t first;  // The chunk's place among the inputs' rows.
  size_t rows;

  template <class T>
  const T* read(Slot slot) const {
    return reinterpret_cast<const T*>(scratch + slot.offset * chunk);
  }
  template <class T>
  T* write(Slot slot) const {
    return reinterpret_cast<T*>(scratch + slot.offset * chunk);
  }
};

struct Step;
using Kernel = void (*)(const Step&, const Frame&);

struct Step {
  Kernel kernel = nullptr;
  Slot out;
  uint32_t input = 0;  // What a load reads; or which of a table's axes.
  const Lookup* table = nullptr;
  std::array<Slot, 9> operands;
  std::array<uint64_t, 3> constants{};  // The bytes of a std::array of the kernel's type.
  uint64_t depends_on = 0;              // The bit_of() each input that bears on it.

  static uint64_t bit_of(size_t input) { return uint64_t{1} << std::min<size_t>(input, 63); }

  template <class T, size_t kCount>
  void set_constants(const std::array<T, kCount>& values) {
    static_assert(sizeof values <= sizeof constants);
    std::memcpy(constants.data(), values.data(), sizeof values);
  }
  template <class T, size_t kCount>
  std::array<T, kCount> constants_as() const {
    std::array<T, kCount> values;
    std::memcpy(values.data(), constants.data(), sizeof values);
    return values;
  }
};

struct alignas(64) CacheLine {
  std::array<std::byte, 64> bytes;
};

struct Code {
  std::vector<Input> inputs;
  std::vector<Step> steps;
  std::vector<std::shared_ptr<const Lookup>> tables;  // That the steps read.
  std::vector<Conversion> conversions;
  size_t chunk = 0;
  size_t scratch_lines = 0;
  double cost = 0;

  Slot result;
  Rep rep = Rep::kBool;
  std::optional<Slot> valid;  // 0 where the result is null.
  Type type = Type::kBool;
  Span span;
};

Code compile(const Expression& expression, const Layout& layout);

}  // namespace corrow::expr
