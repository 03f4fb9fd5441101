#pragma once

#include <span>
#include <vector>

#include "expr/analysis.h"
#include "search/spec/spec.h"

// Analysts repeat a search with other cut values. An envelope is one search that holds the pairs of all those
// that are likely to come. Nothing here bears on exactness: implication.h decides what an envelope may serve.
namespace corrow {

// What a search needs from a list of pairs.
struct Question {
  SearchSpec search;  // Without a scope.
  enum Use : uint8_t {
    kAnswer,
    kCutFlow,  // It counts the vetoed pairs too.
    kRole,     // It is a search for the events of a veto, a near or a class.
  } use = kAnswer;
  // Empty; or for each veto, one that sees no less. Then it is by these that a pair is in doubt.
  std::vector<LookSpec> wider_vetoes;

  const std::vector<LookSpec>& possible_vetoes() const {
    return wider_vetoes.empty() ? search.vetoes : wider_vetoes;
  }
  bool drops_vetoed() const { return use != kCutFlow; }
};

// A search with its cut values and window ends set apart.
struct Outline {
  struct Limit {
    double value;
    double scale;      // Margins are a share of this.
    double tolerance;  // A value further away belongs to another analysis.
  };
  uint64_t shape = 0;  // A hash of all the rest.
  std::vector<Limit> limits;
  size_t pair_limits = 0;  // The first, which are those of the members' cuts, `where` and the window.

  static Outline of(const Question& question);
};

struct Envelope {
  // Its cuts, window and `where` are looser than the question's. Its `vetoes` are stricter, so they drop
  // less. Its `near` has each veto made looser, and then each near. Its classes come in twos: looser,
  // stricter.
  SearchSpec search;
  size_t loose_vetoes = 0;
  // A whole sweep has come with all its values. Its distance from a single search is no sign of more to come.
  bool of_sweep = false;
  Outline founder;                   // Of the first search of its kind.
  std::vector<expr::Range> asked;    // For each limit, the values that it was made for.
  std::vector<expr::Range> covered;  // The same with the margins.

  // Whether the search is of the same kind. It may still lie outside.
  bool is_for(const Outline& outline) const;

  // Leaves a margin around the question's values, and around those that `relatives` were made for. The more
  // they differ the wider it is, so a sweep soon stays inside. The first limits get only `shares` of their
  // first margins.
  static Envelope around(const Question& question, std::span<const Envelope* const> relatives,
                         std::span<const double> shares = {});
};

}  // namespace corrow
