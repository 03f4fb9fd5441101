#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "expr/program.h"
#include "index/buffer.h"

namespace corrow {

struct Plan;

// A cut, in parts that each read their own inputs, and only for the rows that are left. The parts that have
// dropped the most rows for their cost go first. Safe to use from many threads.
class Filter {
 public:
  struct Part {
    expr::Program program;
    std::vector<size_t> columns;  // For each input that is a column, its index in the plan's schema.
    double cost;                  // In nanoseconds a row.
    double listed_cost;           // The same where the rows are listed.
  };

  // The rows from `first` on, unless `listed` has them.
  struct Rows {
    uint32_t first = 0;
    size_t count = 0;
    const uint32_t* listed = nullptr;
  };
  // Gives the part's inputs for those rows. They must last until the next call.
  using Bind = absl::FunctionRef<std::span<const expr::Values>(const Part&, Rows)>;

  // Memory for so many rows, for one call at a time.
  struct Room {
    explicit Room(size_t rows);
    Buffer marks;
    Buffer rows;
  };

  Filter() = default;
  // Throws kInput if some run in reach lacks a column that the cut uses.
  Filter(const expr::Expression& cut, const Plan& plan);

  bool passes_all() const { return parts_.empty(); }
  // About how many nanoseconds it costs to be given one more row, by what its parts have dropped so far.
  double cost() const;
  // Those that pass, in `room`.
  std::span<const uint32_t> select(Rows rows, Bind bind, Room& room) const;

 private:
  struct Yield {
    std::atomic<uint64_t> tried = 0;
    std::atomic<uint64_t> dropped = 0;

    double share_dropped() const;
  };

  // The parts' indices, each after a number that they are sorted by.
  absl::InlinedVector<std::pair<double, size_t>, 16> order() const;

  std::vector<Part> parts_;
  std::shared_ptr<std::vector<Yield>> yields_;  // For each part.
};

}  // namespace corrow
