// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "index/unpack.h"

#include <cstring>
#include <vector>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/unpack.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Eight fields take whole bytes, so in each vector of them every lane finds its field at the same place: in
// one word, or across two.
void unpack_fields(const char* bytes, unsigned bits, std::span<uint32_t> out) {
  const hn::CappedTag<uint32_t, 16> d;
  const hn::Repartition<uint8_t, decltype(d)> d8;
  const size_t lanes = hn::Lanes(d);
  const uint32_t mask = ~uint32_t{0} >> (32 - bits);
  size_t done = 0;
  if (lanes % 8 == 0) {
    const auto place = hn::Mul(hn::Iota(d, 0), hn::Set(d, bits));
    const auto word = hn::ShiftRight<5>(place);
    const auto low_words = hn::IndicesFromVec(d, word);
    const auto high_words =
        hn::IndicesFromVec(d, hn::Min(hn::Add(word, hn::Set(d, 1)), hn::Set(d, lanes - 1)));
    const auto right = hn::And(place, hn::Set(d, 31));
    const auto left = hn::Sub(hn::Set(d, 31), right);
    for (const auto* from = reinterpret_cast<const uint8_t*>(bytes); done + lanes <= out.size();
         done += lanes, from += lanes / 8 * bits) {
      const auto words = hn::BitCast(d, hn::LoadU(d8, from));
      const auto field = hn::Or(hn::Shr(hn::TableLookupLanes(words, low_words), right),
                                hn::Shl(hn::ShiftLeft<1>(hn::TableLookupLanes(words, high_words)), left));
      hn::StoreU(hn::And(field, hn::Set(d, mask)), d, &out[done]);
    }
  }
  for (size_t bit = done * bits; done < out.size(); ++done, bit += bits) {
    uint64_t field;
    std::memcpy(&field, bytes + bit / 8, sizeof field);
    out[done] = field >> bit % 8 & mask;
  }
}

// Each lane gets the sum of those up to it.
template <size_t kStep, class D>
HWY_INLINE hn::Vec<D> running_sums(D d, hn::Vec<D> values) {
  if constexpr (kStep >= hn::MaxLanes(D())) {
    return values;
  } else {
    return running_sums<2 * kStep>(d, hn::Add(values, hn::SlideUpLanes(d, values, kStep)));
  }
}

template <class T>
uint64_t add_up(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, T* out) {
  const hn::CappedTag<T, 16> d;
  const hn::Rebind<uint32_t, decltype(d)> narrow;
  constexpr size_t kLanes = hn::MaxLanes(decltype(d)());
  const auto last_lane = hn::IndicesFromVec(d, hn::Set(d, kLanes - 1));
  auto before = hn::Set(d, static_cast<T>(sum));
  size_t done = 0;
  for (; done + kLanes <= fields.size(); done += kLanes) {
    auto steps = hn::Set(d, static_cast<T>(base));
    if constexpr (sizeof(T) == sizeof(uint32_t))
      steps = hn::Add(steps, hn::LoadU(d, &fields[done]));
    else
      steps = hn::Add(steps, hn::PromoteTo(d, hn::LoadU(narrow, &fields[done])));
    const auto sums = running_sums<1>(d, steps);
    hn::StoreU(hn::Add(before, sums), d, out + done);
    before = hn::Add(before, hn::TableLookupLanes(sums, last_lane));
  }
  for (sum = hn::GetLane(before); done < fields.size(); ++done) out[done] = sum += base + fields[done];
  return sum;
}

uint64_t add_up_32(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, uint32_t* out) {
  return add_up(fields, base, sum, out);
}

uint64_t add_up_64(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, uint64_t* out) {
  return add_up(fields, base, sum, out);
}

// Plain loops, of which the compiler vectorises all but the second.
void join_addresses(std::span<const uint64_t> volumes, std::span<uint32_t> others, std::span<Address> out) {
  const size_t rows = out.size();
  const uint32_t* objects = others.data();
  const uint32_t* fragments = objects + rows;
  uint32_t* offsets = others.data() + 2 * rows;
  const uint32_t* lengths = offsets + rows;
  const uint32_t* checksums = lengths + rows;
  const uint32_t* seals = checksums + rows;
  std::vector<uint32_t> follows(rows);
  for (size_t i = 1; i < rows; ++i)
    follows[i] =
        (volumes[i] == volumes[i - 1]) & (objects[i] == objects[i - 1]) & (fragments[i] == fragments[i - 1])
            ? ~0U
            : 0;
  uint32_t end = 0;
  for (size_t i = 0; i < rows; ++i) {
    const uint32_t start = end & follows[i];
    end = start + (offsets[i] + lengths[i]);
    offsets[i] += start;
  }
  auto* __restrict words = reinterpret_cast<char*>(out.data());
  for (size_t i = 0; i < rows; ++i) {
    auto both = [i](const uint32_t* low, const uint32_t* high) { return low[i] | uint64_t{high[i]} << 32; };
    auto put = [&](size_t word, uint64_t value) {
      std::memcpy(words + (4 * i + word) * sizeof value, &value, sizeof value);
    };
    put(0, volumes[i]);
    put(1, both(objects, fragments));
    put(2, both(offsets, lengths));
    put(3, both(checksums, seals));
  }
}

}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(unpack_fields);
HWY_EXPORT(join_addresses);
HWY_EXPORT(add_up_32);
HWY_EXPORT(add_up_64);

uint64_t add_up(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, uint32_t* out) {
  return HWY_DYNAMIC_DISPATCH(add_up_32)(fields, base, sum, out);
}

uint64_t add_up(std::span<const uint32_t> fields, uint64_t base, uint64_t sum, uint64_t* out) {
  return HWY_DYNAMIC_DISPATCH(add_up_64)(fields, base, sum, out);
}

void join_addresses(std::span<const uint64_t> volumes, std::span<uint32_t> others, std::span<Address> out) {
  HWY_DYNAMIC_DISPATCH(join_addresses)(volumes, others, out);
}

void unpack_fields(const char* bytes, unsigned bits, std::span<uint32_t> out) {
  HWY_DYNAMIC_DISPATCH(unpack_fields)(bytes, bits, out);
}

}  // namespace corrow
#endif
