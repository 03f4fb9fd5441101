// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "expr/kernels.h"

#include <bit>
#include <cmath>
#include <type_traits>

#include "expr/elementary_kernels.h"
#include "expr/lookup.h"
#include "expr/marks.h"
#include "expr/real_division.h"

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "expr/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::expr::HWY_NAMESPACE {
namespace {

template <class Out, class Function, class... In>
HWY_INLINE void map_rows(Out* __restrict out, size_t rows, Function function, const In* __restrict... in) {
  for (size_t i = 0; i < rows; ++i) out[i] = function(in[i]...);
}

// The kernel that applies `Function` to `kCount` operands of type `In`. A bool comes out as a byte.
template <class In, size_t kCount, class Function>
Kernel each_row(Function) {
  return [](const Step& step, const Frame& frame) {
    [&]<size_t... kIndex>(std::index_sequence<kIndex...>) {
      using Result = decltype(Function{}(*frame.read<In>(step.operands[kIndex])...));
      using Out = std::conditional_t<std::is_same_v<Result, bool>, uint8_t, Result>;
      map_rows(frame.write<Out>(step.out), frame.rows, Function{}, frame.read<In>(step.operands[kIndex])...);
    }(std::make_index_sequence<kCount>());
  };
}

template <class Stored, class Out, class Function>
HWY_INLINE void map_input(const Stored* __restrict data, const Values& values, const Frame& frame,
                          Out* __restrict out, Function function) {
  const size_t rows = frame.rows;
  if (values.repeated) {
    const Out only = function(data[0]);
    for (size_t i = 0; i < rows; ++i) out[i] = only;
  } else if (values.rows) {
    const uint32_t* __restrict indices = values.rows + frame.first;
    for (size_t i = 0; i < rows; ++i) out[i] = function(data[indices[i]]);
  } else {
    map_rows(out, rows, function, data + frame.first);
  }
}

template <class Stored, class Out>
void load_values(const Step& step, const Frame& frame) {
  const Values& values = frame.inputs[step.input];
  map_input(static_cast<const Stored*>(values.data), values, frame, frame.write<Out>(step.out),
            [](Stored value) { return static_cast<Out>(+value); });
}

void load_validity(const Step& step, const Frame& frame) {
  const Values& values = frame.inputs[step.input];
  auto* out = frame.write<uint8_t>(step.out);
  if (values.valid)
    map_input(values.valid, values, frame, out, [](uint8_t flag) { return flag; });
  else
    std::memset(out, 1, frame.rows);
}

template <class T>
void fill_constant(const Step& step, const Frame& frame) {
  map_rows(frame.write<T>(step.out), frame.rows, [value = step.constants_as<T, 1>()[0]] { return value; });
}

template <class T>
HWY_INLINE auto is_within(const Step& step) {
  return [limits = step.constants_as<T, 3>()](T value) -> uint8_t {
    if constexpr (std::is_integral_v<T>) value &= limits[2];
    return (limits[0] <= value) & (value <= limits[1]);
  };
}

template <class T>
void test_input(const Step& step, const Frame& frame) {
  const Values& values = frame.inputs[step.input];
  map_input(static_cast<const T*>(values.data), values, frame, frame.write<uint8_t>(step.out),
            is_within<T>(step));
}

void test_reals(const Step& step, const Frame& frame) {
  map_rows(frame.write<uint8_t>(step.out), frame.rows, is_within<double>(step),
           frame.read<double>(step.operands[0]));
}

void order_exactly(const Step& step, const Frame& frame) {
  auto order = [](Wide integer, double real) -> double {
    // Rounding keeps order, so only a tie needs a closer look, and then `real` is whole.
    auto rounded = static_cast<double>(integer);
    if (rounded != real) return rounded < real ? -1 : rounded > real ? 1 : NAN;
    if (real == 0x1p127) return -1;
    auto whole = static_cast<Wide>(real);
    return integer < whole ? -1 : integer > whole ? 1 : 0;
  };
  map_rows(frame.write<double>(step.out), frame.rows, order, frame.read<Wide>(step.operands[0]),
           frame.read<double>(step.operands[1]));
}

// A chunk is nearly always of one run.
void find_keys(const Step& step, const Frame& frame) {
  const Keys& keys = step.table->keys[step.input];
  auto index_of = [&](int64_t key) -> double {
    const size_t index = keys.find(key);
    return index < keys.size() ? static_cast<double>(index) : NAN;
  };
  const auto* wanted = frame.read<int64_t>(step.operands[0]);
  auto* out = frame.write<double>(step.out);
  int64_t differing = 0;
  for (size_t i = 0; i < frame.rows; ++i) differing |= wanted[i] ^ wanted[0];
  if (differing == 0 && frame.rows > 0)
    std::fill_n(out, frame.rows, index_of(wanted[0]));
  else
    map_rows(out, frame.rows, index_of, wanted);
}

template <class Integer>
void find_whole_bins(const Step& step, const Frame& frame) {
  const Edges& edges = step.table->axes[step.input];
  auto bin = [finder = BinFinder(edges.whole), &edges](Integer value) -> double {
    const size_t index = finder(value) - 1;
    return index < edges.bins() ? static_cast<double>(index) : NAN;
  };
  map_rows(frame.write<double>(step.out), frame.rows, bin, frame.read<Integer>(step.operands[0]));
}

// These two work on whole vectors, for which a slot has room. What lies beyond the rows may be anything.
namespace hn = hwy::HWY_NAMESPACE;
using Reals = hn::CappedTag<double, 8>;

HWY_INLINE hn::Vec<Reals> values_at(const std::vector<double>& values, hn::Vec<Reals> indices) {
  return hn::GatherIndex(Reals(), values.data(), hn::ConvertTo(hn::RebindToSigned<Reals>(), indices));
}

// Guesses that the bins are even. Where the edges say otherwise, it bisects.
void find_real_bins(const Step& step, const Frame& frame) {
  const Reals reals;
  const std::vector<double>& edges = step.table->axes[step.input].real;
  const auto low = hn::Set(reals, edges.front()), high = hn::Set(reals, edges.back());
  const auto bins = static_cast<double>(edges.size() - 1);
  const auto one = hn::Set(reals, 1), last = hn::Set(reals, bins - 1);
  const auto bins_per_unit = hn::Set(reals, bins / (edges.back() - edges.front()));
  const auto* in = frame.read<double>(step.operands[0]);
  auto* out = frame.write<double>(step.out);
  for (size_t i = 0; i < frame.rows; i += hn::Lanes(reals)) {
    const auto value = hn::Load(reals, in + i);
    const auto inside = hn::And(hn::Ge(value, low), hn::Lt(value, high));
    const auto guess = hn::Floor(hn::Mul(hn::Sub(value, low), bins_per_unit));
    auto bin = hn::IfThenElseZero(hn::And(inside, hn::Le(guess, last)), guess);
    const auto right =
        hn::And(hn::Le(values_at(edges, bin), value), hn::Lt(value, values_at(edges, hn::Add(bin, one))));
    if (!hn::AllFalse(reals, hn::AndNot(right, inside))) {
      bin = hn::Zero(reals);
      for (size_t stride = std::bit_floor(edges.size() - 2); stride > 0; stride /= 2) {
        const auto further = hn::Min(hn::Add(bin, hn::Set(reals, static_cast<double>(stride))), last);
        bin = hn::IfThenElse(hn::Le(values_at(edges, further), value), further, bin);
      }
    }
    hn::Store(hn::IfThenElse(inside, bin, hn::NaN(reals)), reals, out + i);
  }
}

void read_table(const Step& step, const Frame& frame) {
  const Reals reals;
  const std::vector<double>& values = step.table->values;
  const auto* in = frame.read<double>(step.operands[0]);
  auto* out = frame.write<double>(step.out);
  for (size_t i = 0; i < frame.rows; i += hn::Lanes(reals)) {
    const auto cell = hn::Load(reals, in + i);
    const auto found = hn::AndNot(hn::IsNaN(cell), hn::FirstN(reals, frame.rows - i));
    hn::Store(hn::IfThenElse(found, values_at(values, hn::IfThenElseZero(found, cell)), hn::NaN(reals)),
              reals, out + i);
  }
}

void read_whole_table(const Step& step, const Frame& frame) {
  auto value = [&whole = step.table->whole](double cell) -> int64_t {
    return whole[std::isnan(cell) ? 0 : static_cast<size_t>(cell)];
  };
  map_rows(frame.write<int64_t>(step.out), frame.rows, value, frame.read<double>(step.operands[0]));
}

double line_distance(double px, double py, double pz, double x, double y, double z, double ux, double uy,
                     double uz) {
  double dx = px - x, dy = py - y, dz = pz - z;
  double cx = dy * uz - dz * uy, cy = dz * ux - dx * uz, cz = dx * uy - dy * ux;
  return std::sqrt(cx * cx + cy * cy + cz * cz) / std::sqrt(ux * ux + uy * uy + uz * uz);
}

// clang-format off
template <class T>
Kernel comparison_kernel(Op op) {
  using enum Op;
  switch (op) {
    case kLess: return each_row<T, 2>([](T a, T b) { return a < b; });
    case kLessEqual: return each_row<T, 2>([](T a, T b) { return a <= b; });
    case kEqual: return each_row<T, 2>([](T a, T b) { return a == b; });
    case kNotEqual: return each_row<T, 2>([](T a, T b) { return a != b; });
    case kLessOrGreater: return each_row<T, 2>([](T a, T b) { return std::is_floating_point_v<T> ? a < b || a > b : a != b; });
    case kWhere: return each_row<T, 3>([](T test, T a, T b) { return test != 0 ? a : b; });
    case kNumber: case kInput: case kAnd: case kOr: case kNot: case kAdd: case kSubtract: case kMultiply:
    case kDivide: case kFloorDivide: case kModulo: case kPower: case kNegate: case kBitAnd: case kBitOr:
    case kBitNot: case kShiftLeft: case kShiftRight: case kSqrt: case kAbs: case kMin: case kMax:
    case kIsNan: case kInt: case kFloor: case kExp: case kLog: case kLog10: case kSin: case kCos:
    case kAsin: case kAcos: case kAtan: case kTanh: case kAtan2: case kLineDistance: case kLookup:
      break;
  }
  return nullptr;
}

Kernel operator_kernel(Op op, uint8_t) {
  using T = uint8_t;
  using enum Op;
  switch (op) {
    case kAnd: return each_row<T, 2>([](T a, T b) -> T { return a & b; });
    case kOr: return each_row<T, 2>([](T a, T b) -> T { return a | b; });
    case kNot: return each_row<T, 1>([](T a) -> T { return a ^ 1; });
    case kNumber: case kInput: case kLess: case kLessEqual: case kEqual: case kNotEqual:
    case kLessOrGreater: case kAdd: case kSubtract: case kMultiply: case kDivide: case kFloorDivide:
    case kModulo: case kPower: case kNegate: case kBitAnd: case kBitOr: case kBitNot: case kShiftLeft:
    case kShiftRight: case kSqrt: case kAbs: case kMin: case kMax: case kIsNan: case kInt: case kFloor:
    case kExp: case kLog: case kLog10: case kSin: case kCos: case kAsin: case kAcos: case kAtan: case kTanh:
    case kAtan2: case kWhere: case kLineDistance: case kLookup:
      break;
  }
  return comparison_kernel<T>(op);
}

Kernel operator_kernel(Op op, double) {
  using T = double;
  using enum Op;
  switch (op) {
    case kAdd: return each_row<T, 2>([](T a, T b) { return a + b; });
    case kSubtract: return each_row<T, 2>([](T a, T b) { return a - b; });
    case kMultiply: return each_row<T, 2>([](T a, T b) { return a * b; });
    case kDivide: return each_row<T, 2>([](T a, T b) { return a / b; });
    case kFloorDivide: return each_row<T, 2>([](T a, T b) { return real_floor_divide(a, b); });
    case kModulo: return each_row<T, 2>([](T a, T b) { return real_modulo(a, b); });
    case kNegate: return each_row<T, 1>([](T a) { return -a; });
    case kSqrt: return each_row<T, 1>([](T a) { return std::sqrt(a); });
    case kAbs: return each_row<T, 1>([](T a) { return std::abs(a); });
    case kMin: return each_row<T, 2>([](T a, T b) { return a < b || std::isnan(a) ? a : b; });
    case kMax: return each_row<T, 2>([](T a, T b) { return a > b || std::isnan(a) ? a : b; });
    case kInt: return each_row<T, 1>([](T a) { return std::abs(a) < 0x1p63 ? static_cast<int64_t>(a) : 0; });
    case kFloor: return each_row<T, 1>([](T a) { return std::floor(a); });
    case kPower: case kExp: case kLog: case kLog10: case kSin: case kCos: case kAsin: case kAcos: case kAtan:
    case kTanh: case kAtan2:
      return elementary::kernel_for(op);
    case kLineDistance: return each_row<T, 9>([](auto... values) { return line_distance(values...); });
    case kNumber: case kInput: case kAnd: case kOr: case kNot: case kLess: case kLessEqual: case kEqual:
    case kNotEqual: case kLessOrGreater: case kBitAnd: case kBitOr: case kBitNot: case kShiftLeft:
    case kShiftRight: case kIsNan: case kWhere: case kLookup:
      break;
  }
  return comparison_kernel<T>(op);
}

// Wraps, since a null's value may lie outside the range that the compiler allowed for.
template <class T>
Kernel operator_kernel(Op op, T) {
  using U = std::make_unsigned_t<T>;
  static constexpr U kBits = 8 * sizeof(T);
  static constexpr auto kIsMinusOne = [](T b) { return std::is_signed_v<T> && b == T(-1); };
  using enum Op;
  switch (op) {
    case kAdd: return each_row<T, 2>([](T a, T b) { return T(U(a) + U(b)); });
    case kSubtract: return each_row<T, 2>([](T a, T b) { return T(U(a) - U(b)); });
    case kMultiply: return each_row<T, 2>([](T a, T b) { return T(U(a) * U(b)); });
    case kFloorDivide:
      return each_row<T, 2>([](T a, T b) { return b == 0 ? 0 : kIsMinusOne(b) ? T(-U(a)) : floor_divide(a, b); });
    case kModulo: return each_row<T, 2>([](T a, T b) { return b == 0 || kIsMinusOne(b) ? 0 : floor_modulo(a, b); });
    case kMin: return each_row<T, 2>([](T a, T b) { return a < b ? a : b; });
    case kMax: return each_row<T, 2>([](T a, T b) { return a > b ? a : b; });
    case kBitAnd: return each_row<T, 2>([](T a, T b) { return a & b; });
    case kBitOr: return each_row<T, 2>([](T a, T b) { return a | b; });
    case kShiftLeft: return each_row<T, 2>([](T a, T b) { return U(b) < kBits ? T(U(a) << b) : 0; });
    case kShiftRight: return each_row<T, 2>([](T a, T b) { return U(b) < kBits ? a >> b : a >> (kBits - 1) >> 1; });
    default: return comparison_kernel<T>(op);  // Which lists every operation.
  }
}
// clang-format on

class TargetKernels final : public Kernels {
 public:
  Kernel load(Type type, Rep rep) const override {
    return visit_type(type, [&]<class Stored>(Stored) -> Kernel {
      if constexpr (std::is_floating_point_v<Stored>) {
        return load_values<Stored, double>;
      } else if constexpr (std::is_integral_v<Stored>) {
        using Read = std::conditional_t<std::is_same_v<Stored, bool>, uint8_t, Stored>;
        return visit_rep(rep, []<class Out>(Out) -> Kernel { return load_values<Read, Out>; });
      } else {
        return nullptr;
      }
    });
  }

  Kernel load_valid() const override { return load_validity; }

  Kernel constant(Rep rep) const override {
    return visit_rep(rep, []<class T>(T) -> Kernel { return fill_constant<T>; });
  }

  Kernel input_within(Type type) const override {
    return visit_type(type, []<class T>(T) -> Kernel {
      if constexpr (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) return test_input<T>;
      return nullptr;
    });
  }

  Kernel within() const override { return test_reals; }

  Kernel convert(Rep from, Rep to) const override {
    return visit_rep(from, [&]<class From>(From) {
      return visit_rep(
          to, []<class To>(To) { return each_row<From, 1>([](From a) { return static_cast<To>(a); }); });
    });
  }

  Kernel apply(Op op, Rep rep) const override {
    return visit_rep(rep, [&](auto value) { return operator_kernel(op, value); });
  }

  Kernel order() const override { return order_exactly; }

  Kernel squared_length(Source source) const override {
    using T = double;
    if (source == Source::kRho) return each_row<T, 2>([](T x, T y) { return x * x + y * y; });
    if (source == Source::kR) return each_row<T, 3>([](T x, T y, T z) { return x * x + y * y + z * z; });
    return each_row<T, 6>([](T x, T y, T z, T from_x, T from_y, T from_z) {
      T dx = x - from_x, dy = y - from_y, dz = z - from_z;
      return dx * dx + dy * dy + dz * dz;
    });
  }

  Kernel find_key() const override { return find_keys; }

  Kernel find_bin(Rep rep) const override {
    return rep == Rep::kReal  ? find_real_bins
           : rep == Rep::kInt ? find_whole_bins<int64_t>
                              : find_whole_bins<Wide>;
  }

  Kernel table_value(Rep rep) const override { return rep == Rep::kInt ? read_whole_table : read_table; }

  void as_reals(Rep rep, const void* values, std::span<double> out) const override {
    visit_rep(rep, [&]<class T>(T) HWY_ATTR {
      map_rows(
          out.data(), out.size(), [](T value) { return static_cast<double>(value); },
          static_cast<const T*>(values));
    });
  }

  size_t keep_flagged(std::span<uint64_t> marks, const uint8_t* flags) const override {
    const hn::CappedTag<uint8_t, kRowsPerWord> bytes;
    size_t left = 0;
    for (uint64_t& word : marks) {
      uint64_t flagged = 0;
      for (size_t i = 0; i < kRowsPerWord; i += hn::Lanes(bytes), flags += hn::Lanes(bytes))
        flagged |= hn::BitsFromMask(bytes, hn::Ne(hn::Load(bytes, flags), hn::Zero(bytes))) << i;
      left += std::popcount(word &= flagged);
    }
    return left;
  }

  size_t list_marked(std::span<const uint64_t> marks, const uint32_t* numbers, uint32_t first,
                     uint32_t* out) const override {
    const hn::CappedTag<uint32_t, 16> lanes;
    const uint32_t* const start = out;
    for (size_t word = 0; word < marks.size(); ++word) {
      uint64_t bits = marks[word];
      if (bits == 0) continue;
      for (size_t row = word * kRowsPerWord; row < (word + 1) * kRowsPerWord; row += hn::Lanes(lanes)) {
        const auto keep = hn::LoadMaskBits(lanes, reinterpret_cast<const uint8_t*>(&bits));
        const auto all = numbers ? hn::LoadU(lanes, numbers + row) : hn::Iota(lanes, first + row);
        // A whole vector: CompressStore is many times slower on some processors.
        hn::StoreU(hn::Compress(all, keep), lanes, out);
        out += hn::CountTrue(lanes, keep);
        bits >>= hn::Lanes(lanes);
      }
    }
    return out - start;
  }
};

const Kernels* target_kernels() {
  static const TargetKernels kernels;
  return &kernels;
}

}  // namespace
}  // namespace corrow::expr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::expr {

HWY_EXPORT(target_kernels);

const Kernels& Kernels::best() { return *HWY_DYNAMIC_DISPATCH(target_kernels)(); }

}  // namespace corrow::expr
#endif
