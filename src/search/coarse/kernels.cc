// Highway compiles this file once for each instruction set, and picks one when the program runs.
#include "search/coarse/kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>

#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2 | HWY_SCALAR)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/coarse/kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::coarse::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kWord = 64;
// A column is read in stretches too short for the processor to learn that it is read in order.
constexpr size_t kReadAhead = 4096;
constexpr size_t kWordsAhead = 12;
constexpr hn::CappedTag<uint8_t, kWord> kBytes;
using Codes = hn::Vec<decltype(kBytes)>;

HWY_INLINE void read_ahead(const uint8_t* now) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it may lie past the column, where no pointer may go.
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(now) + kReadAhead), 0, 2);
}

// The bits of test(0), test(lanes), ... for a whole word.
template <class Test>
HWY_INLINE Mask bits_of(Test test) {
  Mask bits = 0;
  HWY_UNROLL(4)
  for (size_t at = 0; at < kWord; at += hn::MaxLanes(kBytes))
    bits |= hn::BitsFromMask(kBytes, test(at)) << at;
  return bits;
}

// `own(column)` and `other(column)` give the codes that are held against each other.
template <class D, class Own, class Other>
HWY_INLINE hn::Mask<D> are_close(D d, const Closeness& closeness, const Closeness::Columns& columns, Own own,
                                 Other other) {
  hn::Mask<D> close = hn::SetMask(d, true);
  if (columns[0]) {
    const auto squares = hn::LoadDup128(d, closeness.squares.data());
    auto square = [&](size_t axis) HWY_ATTR {
      const auto apart = hn::ShiftRightSame(hn::AbsDiff(own(axis), other(axis)), closeness.shift);
      return hn::TableLookupBytes(squares, hn::Min(apart, hn::Set(d, 15)));
    };
    const auto sum = hn::SaturatedAdd(hn::SaturatedAdd(square(0), square(1)), square(2));
    close = hn::And(sum <= hn::Set(d, Closeness::kLimit), own(0) != hn::Zero(d));
  }
  return columns[3] ? hn::And(close, own(3) == other(3)) : close;
}

// Of the word at `first`. `other(column, lane)` gives the codes against which it is held.
template <class Other>
HWY_INLINE Mask close_bits(const Closeness& closeness, const Closeness::Columns& columns, size_t first,
                           Other other) {
  return bits_of([&](size_t at) HWY_ATTR {
    return are_close(
        kBytes, closeness, columns,
        [&](size_t column) HWY_ATTR { return hn::LoadU(kBytes, columns[column] + first + at); },
        [&](size_t column) HWY_ATTR { return other(column, at); });
  });
}

// Which of a word's codes are in a set.
class SetTest {
 public:
  explicit SetTest(const CodeSet& set)
      : low_(hn::LoadDup128(kBytes, set.bits[0].data())), high_(hn::LoadDup128(kBytes, set.bits[1].data())) {}

  HWY_INLINE Mask operator()(const uint8_t* codes) const {
    const Codes bit =
        hn::Dup128VecFromValues(kBytes, 1, 2, 4, 8, 16, 32, 64, 128, 1, 2, 4, 8, 16, 32, 64, 128);
    return bits_of([&](size_t at) HWY_ATTR {
      const Codes each = hn::LoadU(kBytes, codes + at), index = each & hn::Set(kBytes, 0x8F);
      const Codes row = hn::TableLookupBytesOr0(low_, index) |
                        hn::TableLookupBytesOr0(high_, index ^ hn::Set(kBytes, 0x80));
      return hn::TestBit(row, hn::TableLookupBytes(bit, hn::ShiftRight<4>(each)));
    });
  }

 private:
  Codes low_, high_;
};

// Those of at least `count` tubes, from `first` on, that may hold the point. What is infinite or NaN compares
// false, and so passes.
HWY_INLINE Mask near_lines(const Lines::Ball& point, const Lines& lines, size_t first, size_t count) {
  constexpr hn::CappedTag<double, kWord> kReals;
  Mask far = 0;
  for (size_t at = 0; at < count; at += hn::MaxLanes(kReals)) {
    auto load = [&](const std::vector<double>& all) HWY_ATTR { return hn::LoadU(kReals, &all[first + at]); };
    auto apart = [&](size_t axis)
                     HWY_ATTR { return hn::Set(kReals, point.centre[axis]) - load(lines.through[axis]); };
    const auto x = apart(0), y = apart(1), z = apart(2);
    const auto ux = load(lines.along[0]), uy = load(lines.along[1]), uz = load(lines.along[2]);
    const auto cx = y * uz - z * uy, cy = z * ux - x * uz, cz = x * uy - y * ux;
    const auto reach = load(lines.width) + hn::Set(kReals, point.radius * (1 + Lines::kRounding)) +
                       load(lines.spread) * (hn::Abs(x) + hn::Abs(y) + hn::Abs(z));
    far |= hn::BitsFromMask(kReals, cx * cx + cy * cy + cz * cz > reach * reach) << at;
  }
  return ~far;
}

// The lowest bits of `bits`, in the places of the bits of `mask`.
HWY_INLINE Mask deposit(Mask bits, Mask mask) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
  return _pdep_u64(bits, mask);
#else
  Mask placed = 0;
  for (; mask != 0; mask &= mask - 1, bits >>= 1) placed |= mask & -mask & -(bits & 1);
  return placed;
#endif
}

unsigned unit_bits_of(Nanos window) { return std::bit_width(static_cast<uint64_t>(window) / 255); }

// Entries whose ticks differ by n lie more than n - 1 ticks apart.
template <class Count>
HWY_INLINE void find_gaps(const Ticks& ticks, const Count* all, size_t word, unsigned unit_bits,
                          uint8_t* HWY_RESTRICT gaps) {
  constexpr hn::CappedTag<Count, kWord> kCounts;
  constexpr hn::Rebind<uint8_t, decltype(kCounts)> kNarrow;
  constexpr unsigned kBits = 8 * sizeof(Count);
  const Count* counts = all + word * kWord;
  const unsigned shift = ticks.shift_of(word);
  const int down = std::min(unit_bits - std::min(unit_bits, shift), kBits - 1),
            up = std::min(shift - std::min(unit_bits, shift), 8U);
  const auto one = hn::Set(kCounts, 1), most = hn::Set(kCounts, unit_bits >= shift + kBits ? 0 : 255);
  HWY_UNROLL(4)
  for (size_t at = 0; at < kWord; at += hn::MaxLanes(kCounts)) {
    const auto between =
        hn::Max(hn::LoadU(kCounts, counts + at + 1) - hn::LoadU(kCounts, counts + at), one) - one;
    const auto units = hn::ShiftLeftSame(hn::Min(hn::ShiftRightSame(between, down), most), up);
    hn::StoreU(hn::TruncateTo(kNarrow, hn::Min(units, most)), kNarrow, gaps + at);
  }
  const auto latest = static_cast<Nanos>(
      ((static_cast<uint64_t>(ticks.start_of(word) >> shift) + counts[kWord - 1] + 1) << shift) - 1);
  const Nanos next = std::max(latest, ticks.start_of(std::min(word + 1, ticks.words() - 1)));
  gaps[kWord - 1] = std::min<uint64_t>(time_between(latest, next) >> unit_bits, 255);
}

// Kernels::neighbours() but for closeness. Writes the indices of the anchors that need that test to `left`,
// and returns how many. The neighbours may lie in two words, each with its own ticks.
template <bool kForward, class Count>
HWY_INLINE size_t in_time(const Kernels::Reach& reach, const Count* counts, std::span<const uint32_t> anchors,
                          size_t first_word, std::span<const Mask> others, uint32_t* HWY_RESTRICT out,
                          uint16_t* HWY_RESTRICT left) {
  constexpr uint32_t kFew = Kernels::kNeighbours, kAll = (1 << kFew) - 1;
  constexpr hn::CappedTag<Count, kFew> kCounts;
  const Ticks& ticks = reach.ticks;
  const Nanos window = reach.window;
  const size_t base = first_word * kWord;
  size_t count = 0, index = 0;
  for (; !kForward && index < anchors.size() && anchors[index] < base + kFew; ++index)
    out[index] = Kernels::kBeyond;
  for (; index < anchors.size(); ++index) {
    __builtin_prefetch(counts + anchors[std::min(index + 2 * kWordsAhead, anchors.size() - 1)] +
                       (kForward ? kFew / 2 : 0));
    const size_t anchor = anchors[index], first = kForward ? anchor + 1 : anchor - kFew;
    const unsigned shift = ticks.shift_of(anchor / kWord);
    const uint64_t tick = static_cast<uint64_t>(ticks.start_of(anchor / kWord) >> shift) + counts[anchor];
    const Nanos limit = kForward ? shifted(static_cast<Nanos>(((tick + 1) << shift) - 1), window)
                                 : shifted(static_cast<Nanos>(tick << shift), -window);
    auto in_word = [&](size_t word) HWY_ATTR {
      const Nanos own = limit >> ticks.shift_of(word), start = ticks.start_of(word) >> ticks.shift_of(word);
      const auto last = hn::Set(kCounts, std::min<uint64_t>(time_between(start, std::max(own, start)),
                                                            std::numeric_limits<Count>::max()));
      uint32_t bits = 0;
      HWY_UNROLL(4)
      for (size_t at = 0; at < kFew; at += hn::MaxLanes(kCounts)) {
        const auto some = hn::LoadU(kCounts, counts + first + at);
        bits |= hn::BitsFromMask(kCounts, kForward ? some <= last : some >= last) << at;
      }
      return bits;
    };
    const size_t word = std::min(first / kWord, ticks.words() - 1), bit = first % kWord;
    uint32_t bits = in_word(word);
    Mask wanted = others[first / kWord - first_word] >> bit;
    if (bit > kWord - kFew) {
      const uint32_t own = (1U << (kWord - bit)) - 1;
      bits = (bits & own) | (in_word(std::min(word + 1, ticks.words() - 1)) & ~own);
      wanted |= others[first / kWord + 1 - first_word] << (kWord - bit);
    }
    const bool beyond = bits >> (kForward ? kFew - 1 : 0) & 1;
    bits &= wanted & kAll;
    out[index] = beyond ? Kernels::kBeyond : bits;
    left[count] = index;
    count += !beyond & (bits != 0);
  }
  return count;
}

// The last word that starts before `time`, or else 0.
HWY_INLINE size_t last_word_before(const Ticks& ticks, Nanos time, size_t guess) {
  constexpr size_t kNear = 16, kBack = 4;
  constexpr hn::CappedTag<Nanos, kNear> kTimes;
  const size_t first = guess - std::min(guess, kBack), near = std::min(kNear, ticks.words() - first);
  Mask before = 0;
  HWY_UNROLL(8)
  for (size_t at = 0; at < kNear; at += hn::MaxLanes(kTimes))
    before |= hn::BitsFromMask(kTimes, hn::LoadU(kTimes, ticks.starts() + first + at) < hn::Set(kTimes, time))
              << at;
  const size_t count = std::popcount(before & ((Mask{1} << near) - 1));
  if (count > 0 && count < kNear) [[likely]]
    return first + count - 1;
  size_t word = ticks.word_at(time, guess);
  while (word + 1 < ticks.words() && ticks.start_of(word + 1) < time) ++word;
  return word;
}

// How many of a word's entries lie in ticks up to that of `time`, or only before it.
template <class Count>
HWY_INLINE size_t count_to(const Ticks& ticks, const Count* counts, size_t word, Nanos time,
                           bool with_its_own) {
  constexpr hn::CappedTag<Count, kWord> kCounts;
  const Nanos tick = time >> ticks.shift_of(word), first = ticks.start_of(word) >> ticks.shift_of(word);
  const auto last = hn::Set(kCounts, std::min<uint64_t>(time_between(first, tick) - !with_its_own,
                                                        std::numeric_limits<Count>::max()));
  size_t count = 0;
  HWY_UNROLL(4)
  for (size_t at = 0; at < kWord; at += hn::MaxLanes(kCounts))
    count += hn::CountTrue(kCounts, hn::LoadU(kCounts, counts + word * kWord + at) <= last);
  return count * ((tick > first) | (with_its_own & (tick == first)));
}

// The times from each entry of a word to the next, in 16 bits. A unit is 2 to the power `unit_bits`. Each
// entry is rounded, and not each gap, so errors don't add up: a sum of gaps that is under 2^15 is off by less
// than the slack of its first word and that of its last together. A greater one stands for no less.
struct FineGaps {
  static constexpr unsigned kMostUp = 15;

  unsigned up(size_t word) const { return ticks.shift_of(word) - std::min(unit_bits, ticks.shift_of(word)); }
  int slack(size_t word) const { return 3 + (1 << std::min(up(std::min(word, ticks.words() - 1)), kMostUp)); }
  Nanos base(size_t word) const {
    return ticks.start_of(word) >> ticks.shift_of(word) << ticks.shift_of(word) >> unit_bits;
  }

  template <class Count>
  HWY_INLINE void find(const Count* all, size_t word, uint16_t* HWY_RESTRICT gaps) const {
    if (word >= ticks.words()) return std::fill_n(gaps, kWord, UINT16_MAX), void();
    constexpr hn::CappedTag<Count, kWord> kCounts;
    constexpr hn::Rebind<uint16_t, decltype(kCounts)> kGaps;
    const Count* counts = all + word * kWord;
    const int down =
        std::min<unsigned>(unit_bits - std::min(unit_bits, ticks.shift_of(word)), 8 * sizeof(Count) - 1);
    const int raise = std::min(up(word), kMostUp);
    const auto most =
        hn::Set(kCounts, unit_bits >= ticks.shift_of(word) + 8 * sizeof(Count) ? 0 : UINT16_MAX >> raise);
    HWY_UNROLL(4)
    for (size_t at = 0; at < kWord; at += hn::MaxLanes(kCounts)) {
      const auto between = hn::ShiftRightSame(hn::LoadU(kCounts, counts + at + 1), down) -
                           hn::ShiftRightSame(hn::LoadU(kCounts, counts + at), down);
      const auto units = hn::ShiftLeftSame(hn::Min(between, most), raise);
      if constexpr (sizeof(Count) == sizeof(uint16_t))
        hn::StoreU(units, kGaps, gaps + at);
      else
        hn::StoreU(hn::TruncateTo(kGaps, units), kGaps, gaps + at);
    }
    const auto last = static_cast<Nanos>(static_cast<uint64_t>(base(word)) +
                                         (uint64_t{counts[kWord - 1]} >> down << up(word)));
    gaps[kWord - 1] =
        word + 1 == ticks.words()
            ? UINT16_MAX
            : std::min<uint64_t>(time_between(last, std::max(last, base(word + 1))), UINT16_MAX);
  }

  const Ticks& ticks;
  unsigned unit_bits;
};

// The pairs of a word's prompts with the entries so far after them.
struct Lag {
  uint32_t first, lag;
  Mask possible, sure;
};

// Kernels::count_by_lags() but for closeness, on the few words of `prompts`. The others point to the same
// word. Returns the end of the lags that have any pair.
constexpr size_t kCountedWords = 32;
HWY_NOINLINE Lag* list_lags(const Kernels::Reach& reach, const Kernels::Surely& surely, size_t first_word,
                            std::span<const Mask> prompts, const Mask* delayed, Mask* crowded, Lag* out) {
  constexpr hn::CappedTag<uint16_t, kWord> kSums;
  constexpr size_t kSumLanes = hn::MaxLanes(kSums);
  constexpr int kWindowBits = 13, kMostSlack = 1 << 14;
  const FineGaps fine{
      reach.ticks, static_cast<unsigned>(std::bit_width(static_cast<uint64_t>(reach.window) >> kWindowBits))};
  const auto low = static_cast<int>(surely.window_start >> fine.unit_bits),
             high = static_cast<int>(reach.window >> fine.unit_bits);
  const bool starts_late = surely.window_start > 0;
  alignas(kWord) std::array<uint16_t, (kCountedWords + 1) * kWord> gaps;
  reach.ticks.visit_counts([&](const auto* counts) HWY_ATTR {
    for (size_t word = 0; word <= prompts.size(); ++word) {
      reach.ticks.prefetch(std::min(first_word + word + kCountedWords, reach.ticks.words() - 1));
      fine.find(counts, first_word + word, &gaps[word * kWord]);
    }
  });
  for (size_t word = 0; word < prompts.size(); ++word) {
    const int slack = fine.slack(first_word + word) + fine.slack(first_word + word + 1);
    Mask open = prompts[word];
    const auto furthest = hn::Set(kSums, high + slack);
    const int start = starts_late ? low + 1 + slack : 0;
    const auto sure_start = hn::Set(kSums, start),
               sure_length = hn::Set(kSums, std::max(high - slack - start + 1, 0));
    const Mask any = delayed[word], any_next = delayed[word + 1], sure = surely.delayed[word],
               sure_next = surely.delayed[word + 1], sure_prompts = surely.prompts[word];
    alignas(kWord) std::array<uint16_t, kWord> sums{};
    Lag* const own = out;
    for (uint32_t lag = 1; lag <= Kernels::kNeighbours && open != 0 && slack < kMostSlack; ++lag) {
      Mask may_be = 0, is_sure = 0;
      HWY_UNROLL(8)
      for (size_t at = 0; at < kWord; at += kSumLanes) {
        const auto sum = hn::SaturatedAdd(hn::Load(kSums, &sums[at]),
                                          hn::LoadU(kSums, &gaps[word * kWord + at + lag - 1]));
        hn::Store(sum, kSums, &sums[at]);
        may_be |= hn::BitsFromMask(kSums, sum <= furthest) << at;
        is_sure |= hn::BitsFromMask(kSums, sum - sure_start < sure_length) << at;
      }
      open &= may_be;
      *out = {static_cast<uint32_t>((first_word + word) * kWord), lag,
              open & (any >> lag | any_next << (kWord - lag)),
              is_sure & sure_prompts & (sure >> lag | sure_next << (kWord - lag))};
      out += out->possible != 0;
    }
    if (open == 0) continue;
    crowded[word] |= open;
    for (Lag& each : std::span(own, out)) each.possible &= ~open;
  }
  return out;
}

class TargetKernels final : public Kernels {
  size_t count_by_lags(const Reach& reach, const Surely& given, size_t first_word,
                       std::span<const Mask> prompts, const Mask* delayed, Mask* crowded,
                       std::vector<uint64_t>& out) const override {
    const Closeness outer = reach.closeness, inner = given.closeness;
    const Closeness::Columns columns = reach.columns;
    std::array<Lag, kCountedWords * kNeighbours> lags;
    size_t sure = 0;
    for (size_t done = 0; done < prompts.size(); done += kCountedWords) {
      Lag* const end =
          list_lags(reach, {{}, given.window_start, given.prompts + done, given.delayed + done},
                    first_word + done, prompts.subspan(done, std::min(kCountedWords, prompts.size() - done)),
                    delayed + done, crowded + done, lags.data());
      Lag* open = lags.data();
      for (Lag each : std::span(lags.data(), end)) {
        auto other = [&](size_t column, size_t at)
                         HWY_ATTR { return hn::LoadU(kBytes, columns[column] + each.first + each.lag + at); };
        each.possible &= close_bits(outer, columns, each.first, other);
        each.sure &= each.possible & close_bits(inner, columns, each.first, other);
        sure += std::popcount(each.sure);
        each.possible ^= each.sure;
        *open = each;
        open += each.possible != 0;
      }
      for (const Lag& each : std::span(lags.data(), open)) {
        for (Mask left = each.possible; left != 0; left &= left - 1) {
          const uint64_t prompt = each.first + std::countr_zero(left);
          out.push_back(prompt << 32 | (prompt + each.lag));
        }
      }
    }
    return sure;
  }

  void lower(const Sphere& sphere, std::span<const uint32_t> points, const uint32_t* others,
             uint8_t* verdicts) const override {
    constexpr hn::CappedTag<uint32_t, kWord> kPoints;
    constexpr hn::Rebind<uint8_t, decltype(kPoints)> kVerdicts;
    const auto one = hn::Set(kPoints, 1), byte = hn::Set(kPoints, 255), zero = hn::Zero(kPoints);
    for (size_t at = 0; at < points.size(); at += hn::MaxLanes(kPoints)) {
      const size_t left = points.size() - at;
      const auto own = hn::LoadN(kPoints, &points[at], left), other = hn::LoadN(kPoints, others + at, left);
      auto least = zero, most = zero;
      auto is_inside = hn::SetMask(kPoints, true);
      HWY_UNROLL(3)
      for (int axis = 0; axis < 3; ++axis) {
        const auto a = hn::ShiftRightSame(own, 8 * axis) & byte,
                   b = hn::ShiftRightSame(other, 8 * axis) & byte;
        const auto low = hn::Min(a, b), high = hn::Max(a, b);
        const auto near = hn::Max(high - low, one) - one, far = high - low + one;
        least += near * near, most += far * far;
        is_inside = hn::And(is_inside, hn::And(low > one, high < hn::Set(kPoints, sphere.last_codes[axis])));
      }
      const auto may_be =
          hn::And(least <= hn::Set(kPoints, sphere.possible), hn::Min(own & byte, other & byte) != zero);
      const auto is_sure = hn::And(is_inside, most <= hn::Set(kPoints, sphere.sure));
      const auto verdict = hn::IfThenElseZero(may_be, one) + hn::IfThenElseZero(is_sure, one);
      hn::StoreN(hn::Min(hn::TruncateTo(kVerdicts, verdict), hn::LoadN(kVerdicts, verdicts + at, left)),
                 kVerdicts, verdicts + at, left);
    }
  }

  void locate(const Ticks& ticks, std::span<const Nanos> starts, const Nanos* ends, bool has_guesses,
              uint32_t* first, uint32_t* end) const override {
    for (size_t at = 0, word = 0; !has_guesses && at < starts.size(); ++at)
      first[at] = (word = last_word_before(ticks, starts[at], word)) * kWord;
    ticks.visit_counts([&](const auto* counts) HWY_ATTR {
      for (size_t at = 0; at < std::min(kWordsAhead, starts.size()); ++at) ticks.prefetch(first[at] / kWord);
      for (size_t at = 0; at < starts.size(); ++at) {
        ticks.prefetch(first[std::min(at + kWordsAhead, starts.size() - 1)] / kWord);
        size_t word = last_word_before(ticks, starts[at], first[at] / kWord);
        first[at] = std::min(word * kWord + count_to(ticks, counts, word, starts[at], false), ticks.size());
        word = last_word_before(ticks, ends[at], word);
        end[at] =
            std::min(word * kWord + count_to(ticks, counts, word, shifted(ends[at], -1), true), ticks.size());
      }
    });
  }

  size_t keep(const CodeColumn& column, size_t first_word, const CodeSet& set, std::span<Mask> masks,
              bool in_order) const override {
    const SetTest in_set(set);
    size_t left = 0;
    if (column.others) {
      const Mask usual = set.has(column.usual) ? ~Mask{0} : 0;
      const uint8_t* const codes = column.codes;
      const Mask* const others = column.others + first_word;
      const uint32_t* const before = column.before + first_word;
      for (size_t word = 0; word < masks.size(); ++word)
        left += std::popcount(masks[word] &=
                              deposit(in_set(codes + before[word]), others[word]) | (usual & ~others[word]));
      return left;
    }
    const uint8_t* const codes = column.codes + first_word * kWord;
    for (size_t word = 0; word < masks.size(); ++word) {
      if (in_order) read_ahead(codes + word * kWord);
      left += std::popcount(masks[word] &= in_set(codes + (word * kWord & -size_t{masks[word] != 0})));
    }
    return left;
  }

  bool join_lists(const Closeness& given, const Closeness::Columns& anchors, const Closeness::Columns& others,
                  std::span<const uint32_t> first, std::span<const uint32_t> end, size_t most,
                  std::vector<uint64_t>& out) const override {
    const Closeness closeness = given;
    const Closeness::Columns columns = others;
    for (uint64_t anchor = 0; anchor < first.size(); ++anchor) {
      auto code = [&](size_t column)
                      HWY_ATTR { return hn::Set(kBytes, anchors[column] ? anchors[column][anchor] : 0); };
      const Codes x = code(0), y = code(1), z = code(2), same = code(3);
      auto of_anchor = [&](size_t column, size_t) HWY_ATTR {
        return column == 0 ? x : column == 1 ? y : column == 2 ? z : same;
      };
      for (size_t at = first[anchor], last = end[anchor]; at < last; at += kWord) {
        Mask close =
            close_bits(closeness, columns, at, of_anchor) & ~Mask{0} >> (kWord - std::min(last - at, kWord));
        for (; close != 0; close &= close - 1) out.push_back(anchor << 32 | (at + std::countr_zero(close)));
      }
      if (out.size() > most) return false;
    }
    return true;
  }

  size_t meet(const Test& given, std::span<const uint32_t> open, uint32_t* first, uint32_t* end, Round round,
              Hits& hits) const override {
    constexpr size_t kBatch = 2048;
    const Test test = given;
    const SetTest in_set(test.set);
    const bool tests_place = test.visitors[0] || test.visitors[3];
    const size_t room = std::min(kBatch, open.size() * round.most) + round.most;
    hits.anchors.resize(room), hits.visitors.resize(room);
    uint32_t *const anchors = hits.anchors.data(), *const visitors = hits.visitors.data();
    size_t done = 0, count = 0;
    for (const size_t last = std::min(open.size(), kBatch); done < last && count < kBatch; ++done) {
      const uint32_t anchor = open[done], ahead = first[open[std::min(done + kWordsAhead, open.size() - 1)]];
      for (const uint8_t* codes :
           {test.codes, test.visitors[0], test.visitors[1], test.visitors[2], test.visitors[3]})
        if (codes) __builtin_prefetch(codes + ahead);
      uint32_t low = first[anchor], high = end[anchor];
      const size_t full = count + round.most;
      for (size_t words = round.most; (low < high) & (count < full) & (words > 0); --words) {
        const uint32_t some = std::min<uint32_t>(high - low, kWord),
                       start = round.latest_first ? high - some : low;
        Mask left = ~Mask{0} >> (kWord - some);
        if (test.codes) left &= in_set(test.codes + start);
        if (tests_place)
          left &= close_bits(test.closeness, test.visitors, start, [&](size_t column, size_t) HWY_ATTR {
            return hn::Set(kBytes, test.anchors[column][anchor]);
          });
        if (test.lines) left &= near_lines(test.points[anchor], *test.lines, start, some);
        // Most have few hits, and those cost no mispredicted branch.
        do {
          for (int step = 0; step < 3; ++step) {
            const bool takes = (left != 0) & (count < full);
            const unsigned bit = round.latest_first ? std::bit_width(left | 1) - 1
                                                    : std::countr_zero(left | Mask{1} << (kWord - 1));
            anchors[count] = anchor, visitors[count] = start + bit;
            count += takes;
            left ^= Mask{takes} << bit;
          }
        } while ((left != 0) & (count < full));
        if (round.latest_first)
          high = start + std::bit_width(left);
        else
          low = start + std::min<uint32_t>(std::countr_zero(left), some);
      }
      first[anchor] = low, end[anchor] = high;
    }
    hits.anchors.resize(count), hits.visitors.resize(count);
    return done;
  }

  // First by time, and then by closeness for the few that are left, so that nothing branches on the data.
  void neighbours(const Reach& reach, std::span<const uint32_t> anchors, bool forward, size_t first_word,
                  std::span<const Mask> others, uint32_t* out) const override {
    constexpr size_t kAtOnce = 512;
    constexpr hn::FixedTag<uint8_t, kNeighbours> kFew;
    const Closeness closeness = reach.closeness;
    const Closeness::Columns columns = reach.columns;
    const uint32_t step = forward ? 1 : -kNeighbours;
    for (size_t done = 0; done < anchors.size(); done += kAtOnce) {
      const std::span some = anchors.subspan(done, std::min(kAtOnce, anchors.size() - done));
      std::array<uint16_t, kAtOnce + 1> left;
      size_t count = 0;
      reach.ticks.visit_counts([&](const auto* counts) HWY_ATTR {
        count = forward ? in_time<true>(reach, counts, some, first_word, others, out + done, left.data())
                        : in_time<false>(reach, counts, some, first_word, others, out + done, left.data());
      });
      if (!columns[0] && !columns[3]) continue;
      auto fetch = [&](size_t index) HWY_ATTR {
        for (const uint8_t* codes : columns)
          if (codes) __builtin_prefetch(codes + some[left[index]]);
      };
      for (size_t index = 0; index < std::min(count, kWordsAhead); ++index) fetch(index);
      for (size_t index = 0; index < count; ++index) {
        if (index + kWordsAhead < count) fetch(index + kWordsAhead);
        const uint32_t anchor = some[left[index]], first = anchor + step;
        out[done + left[index]] &= hn::BitsFromMask(
            kFew, are_close(
                      kFew, closeness, columns,
                      [&](size_t column) HWY_ATTR { return hn::LoadU(kFew, columns[column] + first); },
                      [&](size_t column) HWY_ATTR { return hn::Set(kFew, columns[column][anchor]); }));
      }
    }
  }

  void join_crowd(const Reach& reach, size_t word, Mask anchors, bool forward, size_t lags,
                  const Mask* others, std::vector<uint64_t>& out) const override {
    const Closeness closeness = reach.closeness;
    const Closeness::Columns columns = reach.columns;
    for (size_t done = 0; done < lags; done += kWord) {
      std::array<Mask, kWord + 1> hits;
      std::array<uint32_t, kWord + 1> found;
      const auto lag = static_cast<ptrdiff_t>(forward ? done + 1 : done - lags);
      const Mask in_reach = ~Mask{0} >> (kWord - std::min(kWord, lags - done));
      size_t count = 0, all = 0;
      for (Mask left = anchors; left != 0; left &= left - 1) {
        const ptrdiff_t bit = std::countr_zero(left), first = bit + lag;
        const size_t anchor = found[count] = word * kWord + bit;
        const Mask* const some = others + (first >> 6);
        hits[count] = in_reach & (some[0] >> (first & 63) | some[1] << 1 << (~first & 63)) &
                      close_bits(closeness, columns, anchor + lag, [&](size_t column, size_t) HWY_ATTR {
                        return hn::Set(kBytes, columns[column][anchor]);
                      });
        all += std::popcount(hits[count]);
        count += hits[count] != 0;
      }
      out.resize(out.size() + all);
      // One hit of each anchor at a time, so that few branches are mispredicted.
      for (uint64_t* next = out.data() + out.size() - all; count > 0;)
        for (size_t index = 0, end = std::exchange(count, 0); index < end; ++index) {
          const uint64_t anchor = found[count] = found[index],
                         other = anchor + lag + std::countr_zero(hits[index]);
          *next++ = std::min(anchor, other) << 32 | std::max(anchor, other);
          hits[count] = hits[index] & (hits[index] - 1);
          count += hits[count] != 0;
        }
    }
  }

  // A lag at a time, over lists of the words that are left, so that nothing branches on the data.
  void mark_by_lags(const Reach& lags, size_t most_lags, size_t first_word, std::span<Mask> prompts,
                    const Mask* delayed) const override {
    // For each entry, a lower limit on the time to the next, in units of which the window has under 255.
    alignas(kWord) std::array<uint8_t, (kMostLagWords + 2) * kWord> all_gaps;
    std::array<Mask, kMostLagWords> marks;
    const Closeness closeness = lags.closeness;
    const Closeness::Columns columns = lags.columns;
    const unsigned unit_bits = unit_bits_of(lags.window);
    const Codes reach = hn::Set(kBytes, lags.window >> unit_bits);
    const size_t first = first_word * kWord;
    alignas(kWord) std::array<uint8_t, kMostLagWords * kWord> sums;
    std::array<uint16_t, kMostLagWords + 1> open, tried;
    std::array<Mask, kMostLagWords + 1> hits, in_reach;
    std::array<uint16_t, kMostLagWords + 2> timed;
    size_t count = 0, to_time = 0;
    bool follows_open = false;
    // Whether a window from the word may reach beyond the next.
    auto outreaches = [&](size_t word) HWY_ATTR {
      const size_t own = first_word + word;
      if (own + 2 >= lags.ticks.words()) return false;
      const Nanos latest = lags.ticks.start_of(own + 1) | ((Nanos{1} << lags.ticks.shift_of(own + 1)) - 1);
      return lags.ticks.start_of(own + 2) <= shifted(latest, lags.window);
    };
    for (size_t word = 0; word < prompts.size(); ++word) {
      const bool is_open =
          (prompts[word] != 0) & (((delayed[word] | delayed[word + 1]) != 0) | outreaches(word));
      marks[word] = 0;
      open[count] = timed[to_time] = word;
      count += is_open;
      to_time += is_open | std::exchange(follows_open, is_open);
    }
    timed[to_time] = prompts.size();
    to_time += follows_open;
    lags.ticks.visit_counts([&]<class Count>(const Count* counts) HWY_ATTR {
      for (size_t index = 0; index < to_time; ++index) {
        const Count* ahead = counts + first + timed[std::min(index + kWordsAhead, to_time - 1)] * kWord;
        for (size_t at = 0; at < kWord; at += 64 / sizeof(Count)) __builtin_prefetch(ahead + at);
        const size_t word = first_word + timed[index];
        uint8_t* const gaps = &all_gaps[timed[index] * kWord];
        word < lags.ticks.words() ? find_gaps(lags.ticks, counts, word, unit_bits, gaps)
                                  : static_cast<void>(std::fill_n(gaps, kWord, 255));
      }
    });
    for (size_t lag = 1; count > 0 && lag <= most_lags; ++lag) {
      size_t still_open = 0, to_try = 0;
      const uint8_t* gaps = all_gaps.data() + lag - 1;
      for (size_t index = 0; index < count; ++index) {
        const size_t word = open[index];
        const Mask in_time = bits_of([&](size_t at) HWY_ATTR {
          Codes sum = hn::LoadU(kBytes, gaps + word * kWord + at);
          if (lag > 1) sum = hn::SaturatedAdd(sum, hn::Load(kBytes, &sums[word * kWord + at]));
          hn::Store(sum, kBytes, &sums[word * kWord + at]);
          return sum <= reach;
        });
        const Mask partners = delayed[word] >> lag | delayed[word + 1] << (kWord - lag);
        const Mask unmarked = in_time & prompts[word] & ~marks[word];
        tried[to_try] = word;
        hits[to_try] = unmarked & partners;
        to_try += (unmarked & partners) != 0;
        // A delayed event that is out of reach stays so. Others come in by the last lane.
        open[still_open] = word;
        in_reach[still_open] = unmarked;
        still_open += (unmarked != 0) & ((in_time & (partners | Mask{1} << (kWord - 1))) != 0);
      }
      auto fetch = [&](size_t index) HWY_ATTR {
        for (const uint8_t* codes : columns)
          if (codes)
            __builtin_prefetch(codes + first + tried[index] * kWord),
                __builtin_prefetch(codes + first + tried[index] * kWord + kWord);
      };
      for (size_t index = 0; index < std::min(to_try, kWordsAhead); ++index) fetch(index);
      for (size_t index = 0; index < to_try; ++index) {
        if (index + kWordsAhead < to_try) fetch(index + kWordsAhead);
        const size_t entry = first + tried[index] * kWord;
        marks[tried[index]] |=
            hits[index] & close_bits(closeness, columns, entry, [&](size_t column, size_t at) HWY_ATTR {
              return hn::LoadU(kBytes, columns[column] + entry + lag + at);
            });
      }
      count = still_open;
    }
    for (size_t index = 0; index < count; ++index) marks[open[index]] |= in_reach[index];
    std::copy_n(marks.begin(), prompts.size(), prompts.begin());
  }
};

const Kernels* target_kernels() {
  static const TargetKernels kernels;
  return &kernels;
}

}  // namespace
}  // namespace corrow::coarse::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow::coarse {

HWY_EXPORT(target_kernels);

const Kernels& Kernels::best() { return *HWY_DYNAMIC_DISPATCH(target_kernels)(); }

Lines::Lines(size_t count) : width(count + kWordEntries), spread(width) {
  through.fill(width), along.fill(width);
}

void Lines::set(size_t index, const Ball& point, const Ball& direction, double radius) {
  const auto [x, y, z] = direction.centre;
  const double length = std::sqrt(x * x + y * y + z * z), inverse = 1 / length;
  for (size_t axis = 0; axis < 3; ++axis) {
    through[axis][index] = point.centre[axis];
    along[axis][index] = direction.centre[axis] * inverse;
  }
  const bool is_bounded = direction.radius < length / 2 && length > 1e-25 && length < 1e25;
  width[index] = is_bounded ? (std::max(radius, 0.0) + point.radius) * (1 + kRounding) + kRounding : INFINITY;
  spread[index] = 1.1 * direction.radius * inverse + kRounding;
}

// Codes that differ by n stand for values more than n - 1 steps apart. Each square is rounded down, and the
// radius has a margin for the rounding of the grid.
bool Closeness::set_radius(double steps) {
  const double radius = steps + kGridRounding;
  for (shift = 0; (15 << shift) - 1 <= radius; ++shift)
    if (shift == 4) return false;
  for (int index = 0; index < 16; ++index) {
    const double share = std::max((index << shift) - 1, 0) / radius;
    squares[index] = static_cast<uint8_t>(std::min(share * share * kLimit, 255.0));
  }
  return true;
}

// And less than n + 1 steps apart. Each square is rounded up, and the last stands for any difference.
void Closeness::set_sure_radius(double steps) {
  squares.fill(255);
  for (int index = 0; index < 15 && ((index + 1) << shift) < steps - kGridRounding; ++index) {
    const double share = ((index + 1) << shift) / (steps - kGridRounding);
    squares[index] = static_cast<uint8_t>(std::ceil(share * share * kLimit));
  }
}

}  // namespace corrow::coarse
#endif
