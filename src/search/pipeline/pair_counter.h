#pragma once

#include "search/pipeline/judge.h"
#include "search/pipeline/screen.h"

namespace corrow {

// Counts pairs without forming them, where their members' fates settle them. The judge gets the others.
class PairCounter {
 public:
  static bool serves(const Plan& plan);

  // The arguments outlive this. `delayed` are the screen's.
  PairCounter(const Screen& screen, const Events& delayed, Judge& judge, Pager& pager);

  // How many of the screen's prompts take no longer than a page may, if they have about so many pairs in all.
  size_t prompts_at_once(const Spans& spans, double pairs) const;
  // For those of them from `first` to before `end`.
  void count(const Events& prompts, const Spans& spans, size_t first, size_t end) const;

 private:
  // The delayed events that the same vetoes are the first to drop, and to leave in doubt.
  struct Kind {
    Screen::Fate fate;
    Indices indices;
    Events events;
  };

  // `open` are some of `prompts`.
  void form(const Events& prompts, const Spans& spans, const Indices& open, const Kind& kind) const;

  const Screen& screen_;
  const Plan& plan_;
  Judge& judge_;
  Pager& pager_;
  std::vector<Kind> kinds_;
};

}  // namespace corrow
