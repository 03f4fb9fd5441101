#include "search/coarse/dead_time.h"

namespace corrow::coarse {
namespace {

constexpr int kCrowd = 4;  // Entries of one word.
constexpr uint32_t kLongestPause = 32;
constexpr size_t kMostWordsBack = 256;
constexpr int kMostDoubtful = 8;  // Events that it passes over.

}  // namespace

DeadTimes::DeadTimes(Pass& pass, std::span<const DeadTime> planned, const Layer& layer) : pass_(pass) {
  // Any of the vetoing events will do, so those beside the pairs spare the whole sketch.
  const bool of_pairs = !layer.is_whole() && layer.skim() == pass.pair_skim();
  for (DeadTime dead : planned) {
    if (of_pairs && (dead.before.high <= layer.skim()->span || !pass.list_of(dead.filter)))
      dead.filter = pass.beside(dead.filter);
    all_.push_back({dead});
  }
}

std::optional<Nanos> DeadTimes::dead_until(const DeadTime& dead, Moment time) {
  Selection& among = pass_.selection(dead.filter);
  const Moment window{shifted(time.high, -dead.before.high), shifted(time.low, -dead.before.low)};
  if (among.size() == 0) return std::nullopt;
  const Ticks& ticks = among.layer().ticks();
  const size_t last = std::min(among.word_at(window.high), among.words() - 1);
  int doubtful = 0;
  for (size_t word = last; last - word < kMostWordsBack; --word) {
    Mask mask = among[word];
    if (mask != 0 && word == last) mask &= bits_below(ticks.count_before(word, window.high));
    for (; mask != 0; mask ^= std::bit_floor(mask)) {
      const uint32_t entry = word * kWordEntries + std::bit_width(mask) - 1;
      const Moment its = ticks[entry];
      if (its.low < window.low) return std::nullopt;
      if (its.high <= window.high && among.sieve().surely_passes(among.layer(), entry))
        return shifted(its.low, dead.before.high);
      if (++doubtful > kMostDoubtful) return std::nullopt;
    }
    if (word == 0 || ticks.start_of(word) <= window.low) break;
  }
  return std::nullopt;
}

void DeadTimes::thin(Layer& layer, size_t first, std::span<Mask> masks) {
  if (all_.empty()) return;
  std::array<uint16_t, Kernels::kMostLagWords + 1> crowded;
  size_t count = 0;
  for (size_t word = 0; word < masks.size(); ++word) {
    crowded[count] = word;
    count += std::popcount(masks[word]) >= kCrowd;
  }
  for (const size_t word : std::span(crowded).first(count)) {
    const Ticks& ticks = layer.ticks();
    for (size_t index = 0; index < all_.size() && std::popcount(masks[word]) >= kCrowd; ++index) {
      Tried& tried = all_[index];
      if (tried.wait > 0) {
        --tried.wait;
        continue;
      }
      const int before = std::popcount(masks[word]);
      int leaps = 0;
      // Its first entries may be strays, or the start of the crowd, so a few misses are forgiven.
      for (Mask left = masks[word]; left != 0 && leaps < kCrowd + (before - std::popcount(masks[word])) / 2;
           ++leaps) {
        const size_t bit = std::countr_zero(left), entry = (first + word) * kWordEntries + bit;
        left &= left - 1;
        const std::optional<Nanos> until = dead_until(tried.dead, ticks[entry]);
        if (!until) continue;
        const size_t end = std::min(
            std::max(ticks.first_from(shifted(*until, 1), first + word), entry + 1) - first * kWordEntries,
            masks.size() * kWordEntries);
        masks[word] &= bits_below(bit) | bits_from(end - word * kWordEntries);
        for (size_t next = word + 1; next * kWordEntries < end; ++next)
          masks[next] &= bits_from(end - next * kWordEntries);
        left &= masks[word];
      }
      const bool paid = before - std::popcount(masks[word]) > leaps;
      tried.wait = tried.pause = paid ? 0 : std::min(2 * tried.pause + 1, kLongestPause);
      if (paid && index > 0) std::swap(all_[index], all_[index - 1]);
    }
  }
}

}  // namespace corrow::coarse
