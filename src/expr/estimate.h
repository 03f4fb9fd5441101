#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "expr/analysis.h"

namespace corrow::expr {

class SquaredLength;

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

// Holds every value that `input` has in a row which meets the assumptions and passes `cut`. It sees through
// any arithmetic, unlike implied(), but finds no gaps, and its limits may be a millionth too wide.
Estimate proved_values(const Expression& cut, const Input& input, const Assumptions& assumptions);

// The same estimates of one expression, made ready to be worked out for many rows. Safe to use from many
// threads.
class Estimator {
 public:
  explicit Estimator(Expression expression);

  // `distance` is one input, also where it is written out by hand. So are `r` and `rho`.
  const std::vector<Input>& inputs() const { return inputs_; }
  size_t steps() const { return steps_.size(); }
  // `value_of(index)` estimates each of inputs(). It may use any estimator itself.
  template <class ValueOf>
  Estimate operator()(ValueOf value_of) const {
    absl::InlinedVector<Estimate, 10> inputs;
    for (size_t input = 0; input < inputs_.size(); ++input) inputs.push_back(value_of(input));
    return run(inputs);
  }

  // For rows whose inputs lie within `all`: each part that is then one number, such as a table by run in one
  // run, is worked out beforehand. Inputs that only such parts read are left out.
  Estimator within(std::span<const Estimate> all) const;

 private:
  Estimator() = default;

  struct Step {
    const Node* node = nullptr;  // Takes its operands off a stack. Without it, the step pushes one of these.
    std::optional<size_t> input;
    Estimate constant;
    // In place of `node`: takes its parts off the stack, and after them the sum, unless it is plain.
    std::shared_ptr<const SquaredLength> length;

    size_t operands() const;
    Estimate operator()(std::span<const Estimate> operands, std::span<const Estimate> inputs) const;
  };

  void add(const Node& node);
  // Without looking for a length.
  void add_sum(const Node& node);
  Estimate run(std::span<const Estimate> inputs) const;

  Expression expression_;
  std::vector<Input> inputs_;
  std::vector<Step> steps_;
};

}  // namespace corrow::expr
