#pragma once

#include "search/coarse/dead_time.h"

namespace corrow::coarse {

// Finds the candidates: entries of both members that may be in time and close. Of three ways, it takes the
// one that the books' counts show to be the cheapest.
class Pairing {
 public:
  static constexpr size_t kMostWords = Kernels::kMostLagWords;
  enum Way : uint8_t {
    kForward,   // From each prompt.
    kBackward,  // From each delayed event, since those are rarer.
    kByLags,    // Both members lie in one layer, which has few entries in a window.
  };
  struct Choice {
    Way way = kForward;
    std::optional<Skim> common;  // For kByLags.
    double in_reach = 0;         // Its entries in a window, on average.
  };
  static Choice choose(Pass& pass);

  explicit Pairing(Pass& pass);

  Selection& prompts() const { return *prompts_; }
  // For single events, the prompts again.
  Selection& delayed() const { return delayed_ ? *delayed_ : *prompts_; }

  // A prompt's entry in the high half, and the delayed event's in the low.
  using Candidates = std::vector<uint64_t>;
  // Appends those whose prompts are the entries from `first` to before `end`, in order. These lie in at most
  // kMostWords words. If `out` would get far over `most`, or that would take long, it adds none and returns
  // false.
  bool add(uint32_t first, uint32_t end, size_t most, Candidates& out);

 private:
  // A test of a layer's entries that passes all that may pass `where`.
  Closeness::Columns columns_of(Layer& layer) const;
  bool by_lags(size_t first_word, std::span<Mask> prompts, size_t most, Candidates& out);
  bool backward(size_t first_word, std::span<Mask> prompts, size_t most, Candidates& out);
  bool forward(std::span<const uint32_t> prompts, size_t most, Candidates& out);
  // The layers of the member from which it looks, and of the other.
  struct Sides {
    bool from_prompts;
    Closeness::Columns anchors;
    Closeness::Columns others;
    const Ticks& anchor_ticks;
    const Ticks& ticks;
  };
  // A search looks from one side only.
  const Sides& sides(bool from_prompts);
  // Appends the entries of `masks`, from word `first` on, that may lie in `times` and be close to the anchor.
  void add_close(const Sides& sides, uint32_t anchor, size_t first, std::span<const Mask> masks, Moment times,
                 Candidates& out);
  std::span<const uint32_t> entries_of(size_t first_word, std::span<const Mask> masks);

  Pass& pass_;
  const Kernels& kernels_ = Kernels::best();
  const Choice choice_;
  const std::unique_ptr<Selection> prompts_;
  const std::unique_ptr<Selection> delayed_;
  std::array<DeadTimes, 2> dead_;
  Closeness closeness_;
  bool has_sphere_ = false;
  size_t same_ = Bounds::kNoCodes;
  int64_t words_left_ = 0;  // That add() may still look through.
  std::optional<Sides> sides_;
  std::vector<uint32_t> entries_;
};

}  // namespace corrow::coarse
