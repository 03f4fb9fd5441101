#pragma once

#include "search/coarse/dead_time.h"
#include "search/coarse/member_vetoes.h"
#include "search/coarse/sure_pairs.h"

namespace corrow::coarse {

// Finds the candidates: entries of both members that may be in time and close. It takes the way that the
// books' counts show to be the cheapest.
class Pairing {
 public:
  static constexpr size_t kMostWords = Kernels::kMostLagWords;
  // In all but the first, both members lie in one layer, which has few entries in a window. They differ in
  // how they mark the prompts whose next entries are then looked at.
  enum Way : uint8_t {
    kByLists,   // The members' codes are copied side by side, and each of one meets 64 of the other at once.
    kForward,   // Every prompt.
    kBackward,  // From each delayed event, since those are rare.
    kByLags,    // A whole word at once, since neither is.
  };
  struct Choice {
    Way way = kByLists;
    std::optional<const Skim*> common;
    double in_reach = 0;  // The entries of `common` in a window, on average.
  };
  static Choice choose(Pass& pass, bool in_burst = false);

  // For prompts in the segment's bursts, or else for the others.
  Pairing(Pass& pass, bool in_burst);

  Selection& prompts() const { return *prompts_; }
  // For single events, the prompts again.
  Selection& delayed() const { return delayed_ ? *delayed_ : *prompts_; }

  // A prompt's entry in the high half, and the delayed event's in the low.
  using Candidates = std::vector<uint64_t>;
  // Appends those whose prompts are the entries from `first` to before `end`, in order. These lie in at most
  // kMostWords words. If `out` would get far over `most`, or that would take long, it adds none and returns
  // false.
  bool add(uint32_t first, uint32_t end, size_t most, Candidates& out);
  // For a count, add() may leave out pairs that are sure. These are those since the last call.
  size_t take_counted() { return std::exchange(counted_, 0); }

 private:
  // Entries, with their codes side by side.
  struct List : Entries, CloseTest::Gathered {};

  // Clears the entries that are no prompts, and tests no empty word. False if all were empty.
  bool keep_prompts(size_t first_word, std::span<Mask> masks);

  bool by_neighbours(size_t first_word, std::span<Mask> entries, size_t most, Candidates& out);
  // Leaves the prompts with too many neighbours in `crowded`.
  void add_neighbours(size_t first_word, std::span<Mask> prompts, std::span<Mask> crowded, Candidates& out);
  // Clears the prompts that it has paired where they lie. The others are for lists.
  void add_crowds(size_t first_word, std::span<Mask> crowded, size_t most, Candidates& out);
  // So many entries after each of a word's hold its window, unless that is too many for add_crowds().
  size_t lags_in_reach(size_t word, size_t guess);
  bool may_reach_delayed(size_t word);
  const Kernels::Reach& reach();
  // Clears the bits of the prompts that no delayed event follows closely.
  void mark_backward(size_t first_word, std::span<Mask> prompts);
  bool by_lists(std::span<const uint32_t> prompts, size_t most, Candidates& out);
  // For the listed prompts. If it fails for too many candidates, it says about how many are `expected`.
  bool join_stretch(Offsets stretch, bool thins, size_t most, Candidates& out, size_t& expected);
  // Those in reach of the listed prompts. False if they are too many.
  bool list_delayed(Offsets stretch);
  void complete(List& list) const;

  Pass& pass_;
  const Kernels& kernels_ = Kernels::best();
  const Choice choice_;
  const std::unique_ptr<Selection> prompts_;
  const std::unique_ptr<Selection> delayed_;
  std::array<DeadTimes, 2> dead_;
  DeadTimes dead_in_crowds_;  // Of the prompts again, since other vetoes pay there.
  std::array<MemberVetoes, 2> members_;
  bool thins_prompts_ = false;  // While that drops most of them.
  const CloseTest close_;
  SurePairs sure_{pass_, close_, prompts(), delayed()};
  size_t counted_ = 0;
  std::optional<Kernels::Reach> reach_;
  int64_t effort_ = 0;  // What add() has left, in words.
  std::array<std::vector<uint32_t>, 2> entries_;
  std::vector<uint32_t> found_;
  std::array<List, 2> lists_;
};

}  // namespace corrow::coarse
