#pragma once

#include <absl/container/inlined_vector.h>

#include <mutex>

#include "search/coarse/bounds.h"

// What a term says of the codes of one of its columns.
namespace corrow::coarse {

using Inputs = absl::InlinedVector<expr::Estimate, 5>;

// Of the codes that rows have.
struct CodeVerdicts {
  CodeBits may_pass;
  CodeBits sure;  // Among those.

  CodeBits doubtful() const { return may_pass - sure; }
};

// A term as a function of one input, whose codes `book` describes. The others lie anywhere in `inputs`.
struct Section {
  const expr::Estimator& term;
  const Inputs& inputs;
  size_t input;
  const Book& book;

  // Where that input is `own`, whatever this says of its type.
  Verdict operator()(expr::Estimate own) const;
};

// By estimates of ever shorter ranges of codes. Unless `is_thorough`, a short range whose two ends are in
// doubt is taken to be so throughout.
CodeVerdicts judge_codes(const Section& section, bool is_thorough);

// What one term has been proved to say of values, and of bits. Each segment has codes of its own, but their
// verdicts follow from this with hardly an estimate. Safe to use from many threads.
class Limits {
 public:
  Limits(Formula its_term, std::vector<Formula> its_settings)
      : term(std::move(its_term)), settings(std::move(its_settings)) {}

  // Each part of the term that the run or the time decides, such as a calibration, is a setting. In `term` an
  // input of Source::kNear stands for it, so that limits hold for any run whose settings are much the same.
  const Formula term;
  const std::vector<Formula> settings;

  // As judge_codes(), if the term has one input. Otherwise it leaves more in doubt, since the other inputs
  // are taken to be anything that they were in any segment.
  CodeVerdicts of(const Section& section);

 private:
  struct Stretch {
    expr::Range values;
    Verdict verdict;
  };
  struct OfInput {
    std::optional<Verdict> of_nan;
    absl::InlinedVector<Stretch, 5> stretches;  // They tile the numbers, once they are known.
  };
  // Of a term of one integer.
  struct OfBits {
    uint64_t tried = 0;
    std::array<uint64_t, 3> if_set{}, if_clear{};  // By verdict: the bits that each decide for it.
    Verdict otherwise = kMaybe;                    // Of an integer that has no bits but those tried.
  };

  void take_in(const Inputs& inputs);
  void find_stretches(const Section& section);
  CodeVerdicts by_values(const Section& section);
  void try_bits(const Section& section);
  CodeVerdicts by_bits(const Section& section);

  std::mutex mutex_;
  Inputs inputs_;  // For which all this holds.
  absl::InlinedVector<OfInput, 2> of_inputs_;
  OfBits of_bits_;
};

}  // namespace corrow::coarse
