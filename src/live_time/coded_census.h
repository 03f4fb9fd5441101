#pragma once

#include "index/presence.h"
#include "search/coarse/kernels.h"
#include "search/exact/scan.h"

// Presences from a segment's sketch, at a fraction of a nanosecond for each row. No long gap is missed, but
// they are rough: each time is the start of its tick, the events that the codes leave in doubt are left out
// if they are few, and the histogram of many gaps is scaled up from some.
namespace corrow {

// A cut whose clauses are roles of a plan, so that the coarse pass has a filter for each.
struct CodedCut {
  // Adds the roles to `search`, as vetoes.
  CodedCut(const expr::Expression& whole, SearchSpec& search);

  expr::Expression cut;
  std::vector<size_t> vetoes;  // Each has the events that pass a clause, and the next those that fail it.
};

class CodedCensus {
 public:
  // `rows` lie in the segment of `pass`. Keeps references to both.
  CodedCensus(Reader& reader, coarse::Pass& pass, RowRange rows);

  using Rows = std::vector<coarse::Mask>;  // A bit for each of the segment's, from the first word of `rows`.
  // Nullopt if the sketch shows that all do. `program` is the cut's.
  std::optional<Rows> passing(const CodedCut& cut, const expr::Program& program);

  // Whether each code of these integer columns stands for one value, and they have few combinations.
  bool can_label(std::span<const std::string> columns) const;
  Presences presences(const Rows& rows, std::span<const std::string> columns, uint64_t listed_over) const;

 private:
  Rows may_pass(size_t veto);
  void settle(const Rows& doubted, const expr::Program& program, Rows& passed);
  void add_labelled(const Rows& rows, std::span<const std::string> columns, uint64_t listed_over,
                    Label& label, std::map<Label, Presence>& found) const;
  void add(const Rows& rows, size_t count, Presence& presence) const;
  size_t coded(const std::string& column) const;

  Reader& reader_;
  coarse::Pass& pass_;
  const size_t first_word_;
  Rows all_;
};

}  // namespace corrow
