#pragma once

#include <array>
#include <optional>
#include <vector>

#include "expr/analysis.h"
#include "expr/program.h"
#include "index/footer.h"

namespace corrow {

struct Plan;
class Reader;

// A bit for each row of a block.
using RowBits = std::array<uint64_t, kBlockRows / 64>;

// A cut on an event's own columns, in the form that is quickest on whole blocks: simple tests that run on the
// stored values, and then whatever is left on their survivors.
class Sieve {
 public:
  struct Test {
    enum Kind : uint8_t { kInRanges, kNoBit, kSomeBit, kInside };
    Kind kind;
    size_t column = 0;  // In the plan's schema.
    expr::ValueSet values;
    uint64_t mask = 0;
    double r_squared = 0;
  };
  using Tests = std::vector<const Test*>;

  Sieve(const expr::Expression& cut, const Plan& plan);

  // The tests that the band's summary leaves in doubt. Nullopt if it shows that no row passes.
  std::optional<Tests> tests_for(const Plan& plan, const Footer& footer, const Band& band) const;

  // Appends the places of those rows in `bits` that pass. Reads a column only if a row gets as far.
  void sift(Reader& reader, uint32_t block, uint32_t rows, const Tests& tests, RowBits& bits,
            std::vector<uint32_t>& places) const;

 private:
  std::vector<Test> tests_;
  std::optional<expr::Program> rest_;
  expr::Expression rest_cut_;
};

// The cut without its parts that only shut out flagged events.
expr::Expression without_cleaning(const expr::Expression& cut, const Schema& schema);

}  // namespace corrow
