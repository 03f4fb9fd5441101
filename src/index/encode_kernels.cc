// Highway compiles these loops once for each instruction set, and picks one when the program runs.
#include "index/encode_kernels.h"

#include <algorithm>
#include <cmath>
#include <limits>

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/encode_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

template <class Word>
EncodeKernels::Spread spread_of(std::span<const Word> words) {
  constexpr hn::CappedTag<Word, 64> kWords;
  auto load = [&](size_t at) HWY_ATTR {
    return at + hn::Lanes(kWords) <= words.size()
               ? hn::LoadU(kWords, &words[at])
               : hn::LoadNOr(hn::Set(kWords, words[0]), kWords, &words[at], words.size() - at);
  };
  auto least = load(0), greatest = least;
  for (size_t at = hn::Lanes(kWords); at < words.size(); at += hn::Lanes(kWords))
    least = hn::Min(least, load(at)), greatest = hn::Max(greatest, load(at));
  least = hn::MinOfLanes(kWords, least);
  uint64_t others = 0;
  for (size_t at = 0; at < words.size(); at += hn::Lanes(kWords))
    others |= hn::BitsFromMask(kWords, load(at) != least) << at;
  return {hn::GetLane(least), hn::ReduceMax(kWords, greatest), others & ~uint64_t{0} >> (64 - words.size())};
}

class TargetEncodeKernels final : public EncodeKernels {
  Spread spread(std::span<const uint8_t> words) const override { return spread_of(words); }
  Spread spread(std::span<const uint16_t> words) const override { return spread_of(words); }
  Spread spread(std::span<const uint32_t> words) const override { return spread_of(words); }
  Spread spread(std::span<const uint64_t> words) const override { return spread_of(words); }

  std::pair<int64_t, int64_t> extremes(std::span<const uint64_t> words) const override {
    int64_t least = std::numeric_limits<int64_t>::max();
    int64_t most = std::numeric_limits<int64_t>::min();
    for (const uint64_t word : words) {
      least = std::min(least, static_cast<int64_t>(word));
      most = std::max(most, static_cast<int64_t>(word));
    }
    return {least, most};
  }

  // First among every sixteenth edge, and then among sixteen.
  void rank(std::span<const float> values, const std::array<float, 256>& edges, uint8_t* out) const override {
    constexpr size_t kFan = 16;
    constexpr hn::CappedTag<float, kFan> kFloats;
    std::array<float, kFan> lasts;
    for (size_t part = 0; part < kFan; ++part) lasts[part] = edges[part * kFan + kFan - 1];
    auto not_above = [&](const float* some, float value) HWY_ATTR {
      size_t count = 0;
      for (size_t at = 0; at < kFan; at += hn::Lanes(kFloats))
        count += hn::CountTrue(kFloats, hn::LoadU(kFloats, some + at) <= hn::Set(kFloats, value));
      return count;
    };
    for (const float value : values) {
      const size_t passed = not_above(lasts.data(), value) * kFan;
      *out++ = passed + not_above(&edges[passed], value) + !std::isnan(value);
    }
  }

  std::vector<uint32_t> outside(std::span<const uint8_t> codes, uint8_t low, uint8_t high,
                                size_t expected) const override {
    constexpr hn::CappedTag<uint32_t, 16> kWords;
    constexpr hn::Rebind<uint8_t, decltype(kWords)> kBytes;
    std::vector<uint32_t> found(expected + 1 + hn::Lanes(kWords));
    size_t count = 0;
    for (size_t at = 0; at < codes.size() && count <= expected; at += hn::Lanes(kWords)) {
      const auto some = at + hn::Lanes(kWords) <= codes.size()
                            ? hn::LoadU(kBytes, &codes[at])
                            : hn::LoadNOr(hn::Set(kBytes, low), kBytes, &codes[at], codes.size() - at);
      const auto passes = hn::PromoteTo(kWords, some - hn::Set(kBytes, low)) > hn::Set(kWords, high - low);
      hn::StoreU(hn::Compress(hn::Iota(kWords, at), passes), kWords, &found[count]);
      count += hn::CountTrue(kWords, passes);
    }
    found.resize(count);
    return found;
  }
};

const EncodeKernels* target_encode_kernels() {
  static const TargetEncodeKernels kernels;
  return &kernels;
}

}  // namespace
}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(target_encode_kernels);

const EncodeKernels& EncodeKernels::best() { return *HWY_DYNAMIC_DISPATCH(target_encode_kernels)(); }

}  // namespace corrow
#endif
