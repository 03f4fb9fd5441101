#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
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
  // All of a segment's rows are read from the store, a tile of a column at a time.
  enum Source : uint8_t { kMemory, kStore };

  struct Part : std::enable_shared_from_this<Part> {
    struct Yield {
      std::atomic<uint64_t> tried = 0;
      std::atomic<uint64_t> dropped = 0;
    };

    Part(expr::Expression its_cut, const Plan& plan);

    expr::Expression cut;
    expr::Program program;
    std::vector<size_t> columns;          // For each input that is a column, its index in the plan's schema.
    std::vector<double> bytes;            // About what the store has of each for a row.
    double cost;                          // In nanoseconds a row.
    double listed_cost;                   // The same where the rows are listed.
    mutable std::array<Yield, 2> yields;  // By Source.
    // Once it has cost more than finding them does: see screens.h.
    mutable std::mutex screening;
    mutable std::atomic<bool> is_screened = false;
    mutable std::vector<std::shared_ptr<const Part>> screens;
  };

  struct Step {
    const Part* part;
    Source source;
    double passing;    // The share of its rows, so far.
    double bytes = 0;  // For a row, of the columns that no earlier step reads.

    // In nanoseconds for each row of the layer, if this share of them is left for it.
    double cost(double left) const;
  };
  // The parts in the best order, by what they have dropped so far.
  struct Route {
    absl::InlinedVector<Step, 8> steps;
    size_t on_blocks = 0;  // After so many steps the rows that are left are better listed.
    double passing = 1;

    // As Step::cost(), for all.
    double cost_of(double share) const;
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
  // With just the parts of these steps. What it learns, their own filter learns too.
  explicit Filter(std::span<const Step> steps);

  bool passes_all() const { return parts_.empty(); }
  // It is valid as long as this is.
  Route route(Source source) const;
  // Those that pass the steps, in `room`.
  static std::span<const uint32_t> select(std::span<const Step> steps, Rows rows, Bind bind, Room& room);

 private:
  std::span<const std::shared_ptr<const Part>> screens_for(const Part& part, Source source) const;

  const Plan* plan_ = nullptr;  // Null if its parts are to be left as they are.
  std::vector<std::shared_ptr<const Part>> parts_;
};

// The nanoseconds for each row of a layer that it takes to read so many bytes of a share of them.
double cost_of_reading(double bytes, double share);

}  // namespace corrow
