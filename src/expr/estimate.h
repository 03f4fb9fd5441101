#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <unordered_map>

#include "expr/analysis.h"

namespace corrow::expr {

struct SquaredLength;

// Holds every value that a node can have: interval arithmetic. A condition's values are 0 and 1.
struct Estimate {
  Range range;  // low > high if it is never a number.
  bool nan = true;
  bool is_no_bool = false;  // So `~` flips all its bits.
  uint64_t ones = 0;        // If it is an integer, it has these bits,
  Wide bits = -1;           // and none but these.

  bool has_numbers() const { return range.low <= range.high; }
  bool can_be(bool truth) const { return range.low <= truth && truth <= range.high; }
};

// What `input` can be by its nature: a distance is never negative.
Estimate possible_values(const Input& input);

// Right whether the columns are integers, worked on exactly, or floats, rounded at each step.
Estimate estimate(const Node& node, const Assumptions& assumptions);

// The same for many parts of some expressions, which outlive it as the assumptions do.
class Estimates {
 public:
  // If it `keeps_all`, no part is worked out twice.
  explicit Estimates(const Assumptions& assumptions, bool keeps_all = false);

  Estimate of(const Node& node, bool keeps = false);

 private:
  const Assumptions& assumptions_;
  const bool finds_lengths_;
  const bool keeps_all_;
  std::unordered_map<const Node*, Estimate> kept_;
};

// Holds every value that `input` has in a row which meets the assumptions and passes `cut`. It sees through
// any arithmetic, but is 50 times slower than implied(), finds no gaps, and its limits may be a millionth too
// wide.
Estimate proved_values(const Expression& cut, const Input& input, const Assumptions& assumptions);

// What gives an estimate from those of some operands.
struct Operation {
  Operation() = default;
  // Neither a number nor an input. `and` and `or` may be given any of their operands.
  explicit Operation(const Node& its_node);
  // Its operands are the parts, and after them perhaps the sum as it is written.
  explicit Operation(const SquaredLength& its_length) : length(&its_length) {}

  const Node* node = nullptr;
  const SquaredLength* length = nullptr;
  bool is_square = false;  // Of the first operand.
};

// The same estimates of one expression, made ready to be worked out for many rows. Safe to use from many
// threads.
class Estimator {
 public:
  explicit Estimator(Expression expression);

  // `distance` is one input, also where it is written out by hand. So are `r` and `rho`.
  const std::vector<Input>& inputs() const { return inputs_; }
  // `value_of(index)` estimates each of inputs(). It may use any estimator itself.
  template <class ValueOf>
  Estimate operator()(ValueOf value_of) const {
    absl::InlinedVector<Estimate, 10> inputs;
    for (size_t input = 0; input < inputs_.size(); ++input) inputs.push_back(value_of(input));
    return run(inputs);
  }

 private:
  struct Step {
    bool pushes() const { return !operation.node && !operation.length; }

    Operation operation;  // Takes its operands off a stack.
    size_t operands = 0;
    std::shared_ptr<const SquaredLength> length;  // The operation's.
    // Without an operation, the step pushes one of these.
    std::optional<size_t> input;
    Estimate constant;
  };

  using Places = std::map<Input, size_t>;  // In `inputs_`.

  void add(const Node& node, Places& places, bool finds_lengths);
  Estimate run(std::span<const Estimate> inputs) const;

  Expression expression_;
  std::vector<Input> inputs_;
  std::vector<Step> steps_;
};

}  // namespace corrow::expr
