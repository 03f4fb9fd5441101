#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "expr/number.h"
#include "expr/units.h"

namespace corrow::expr {

// Beyond these an expression is refused at once.
inline constexpr size_t kMaxTextBytes = 65536;
inline constexpr size_t kMaxNodes = 10000;  // Numbers, names and operators, with classes written out.
inline constexpr int kMaxNesting = 64;      // Parentheses, calls and signs inside each other.
inline constexpr int kMaxDepth = 256;       // Operators inside each other; `and` and `or` lists count once.

// Whose value a name means. kEvent is the event that a cut, a class, a veto or a near looks at.
enum class Subject : uint8_t { kEvent, kPrompt, kDelayed, kMember, kOther };
inline constexpr size_t kSubjects = 5;

enum class Source : uint8_t {
  // Supplied by whoever evaluates.
  kColumn,  // A stored column of `subject`.
  kClass,   // Whether `subject` is in the class `name`; a bool. Only classes that have `with`.
  kNear,    // The near output `name`, such as "mu_count"; may be null.
  // Computed by the evaluator from columns.
  kR,
  kRho,
  kDistance,  // Between `subject` and `from`.
  kDt,        // The time of `subject` less that of `from`.
};

// A value that an expression reads.
struct Input {
  Source source = Source::kColumn;
  Subject subject = Subject::kEvent;
  Subject from = Subject::kEvent;
  std::string name;
  bool unshifted = false;  // Of the column `time`: the event's own, even where a shift has moved the event.

  static Input column(std::string name, Subject subject = Subject::kEvent) {
    return {.subject = subject, .name = std::move(name)};
  }
  // A pair's are (kDelayed, kPrompt), a veto's (the member, kEvent) and a class's (kOther, kEvent).
  static Input distance(Subject to = Subject::kDelayed, Subject from = Subject::kPrompt) {
    return {Source::kDistance, to, from};
  }
  static Input dt(Subject to = Subject::kDelayed, Subject from = Subject::kPrompt) {
    return {Source::kDt, to, from};
  }
  // The columns that this is computed from, or itself if it is supplied.
  std::vector<Input> supplied() const;
  auto operator<=>(const Input&) const = default;
};

// clang-format off
enum class Op : uint8_t {
  kNumber, kInput,
  kAnd, kOr, kNot,  // kAnd and kOr take any number of operands: with none they are true and false.
  kLess, kLessEqual, kEqual, kNotEqual,
  kLessOrGreater,  // As `!=`, but a null fails it. A value that stands as a condition is so compared with 0.
  kAdd, kSubtract, kMultiply, kDivide, kFloorDivide, kModulo, kPower, kNegate,
  kBitAnd, kBitOr, kBitNot, kShiftLeft, kShiftRight,
  kSqrt, kAbs, kMin, kMax, kIsNan, kInt, kFloor,
  kExp, kLog, kLog10, kSin, kCos, kAsin, kAcos, kAtan, kTanh, kAtan2,
  kWhere,         // A condition, the value where it holds, and the value elsewhere.
  kLineDistance,  // A point, a point on the line and its direction: nine operands.
  kLookup,        // In `table`, by its operands.
};
// clang-format on

// What the user wrote, and under which key, for messages.
struct Text {
  std::string place;  // Such as "vetoes[1].where".
  std::string text;
};

// A stretch of a Text.
struct Span {
  std::shared_ptr<const Text> source;
  uint32_t begin = 0;
  uint32_t end = 0;

  std::string_view text() const;
  // Throws kInput with the place, `message`, and the text with this stretch marked.
  [[noreturn]] void refuse(std::string_view message) const;
};

struct Lookup;
struct Node;
using NodePtr = std::shared_ptr<const Node>;

struct Node {
  Op op = Op::kAnd;
  std::vector<NodePtr> operands;
  Number number;                                                // Of kNumber, in ns, mm and MeV.
  Input input;                                                  // Of kInput.
  std::shared_ptr<const std::vector<std::string>> class_names;  // What an unknown column may have meant.
  std::shared_ptr<const Lookup> table;                          // Of kLookup.
  Kind kind;
  Span span;
  size_t size = 1;  // Nodes in this tree.
  int depth = 1;
  // Of a test that nobody wrote: that a number is not 0, or that a place lies within a table.
  bool implicit = false;

  // Whether it is true or false by its form, whatever the columns' types.
  bool is_condition() const;
};

// A parsed and checked expression, not yet tied to any column types. Immutable and cheap to copy.
class Expression {
 public:
  // The cut that passes everything.
  Expression();
  explicit Expression(NodePtr root) : root_(std::move(root)) {}
  // These check nothing, and give a plain number or a condition.
  static Expression of(const Number& number);
  static Expression of(Op op, const std::vector<Expression>& operands, Span span = {});
  static Expression all_of(const std::vector<Expression>& cuts);
  static Expression any_of(const std::vector<Expression>& cuts);

  const Node& root() const { return *root_; }
  const NodePtr& shared_root() const { return root_; }
  std::string_view text() const { return root_->span.text(); }
  bool passes_everything() const { return root_->op == Op::kAnd && root_->operands.empty(); }

  // The cut holds exactly when all of these do. A chained comparison gives one for each link.
  std::vector<Expression> conjuncts() const;
  // The columns, classes and near outputs that evaluating needs, sorted; `distance` needs x, y and z of both.
  std::vector<Input> inputs() const;
  bool uses(Subject subject) const;
  bool reads(Source source) const;
  // The same expression about `to` wherever it was about `from`.
  Expression with_subject(Subject from, Subject to) const;
  // The same expression, with each `time` in it unshifted.
  Expression unshifted() const;
  // The same expression with a constant for `input`.
  Expression with_value(const Input& input, const Number& value) const;
  // Passes what this cut fails.
  Expression negated() const;
  // Passes whatever this cut could, if each test that `keep` rejects came out as suits it best. A test is an
  // operand of `and`, `or` or `not` that is none of them.
  Expression relaxed(const std::function<bool(const Expression& test)>& keep) const;

 private:
  NodePtr root_;
};

// The same expression with what `replace` gives for each outermost part for which it gives anything. Here and
// above, the parts that stay as they are are shared and not copied.
Expression with_parts_replaced(
    const Expression& whole, const std::function<std::optional<Expression>(const Expression& part)>& replace);

// Where an expression stands, which decides what its names can mean.
enum class Context : uint8_t {
  kEvent,  // prompt, delayed, events, with: columns of one event.
  kPair,   // The search's `where` and histogram axes.
  kVeto,   // `where` of a veto or a near, and a near's columns.
  kClass,  // `where` of a class.
  kLoad,   // The right side of `--set`: every name is a column of the file.
};

struct Scope {
  Context context = Context::kEvent;
  bool has_delayed = true;        // False in a search for single events.
  std::optional<Subject> member;  // What `member` means, given `around`.
  // What the name of a class, a quantity or a table stands for, on kEvent; nullopt for any other name.
  std::function<std::optional<Expression>(const std::string& name, const Span& use)> find_name;
  // The same for one that is about a pair.
  std::function<std::optional<Expression>(const std::string& name, const Span& use)> find_of_pair;
  std::shared_ptr<const std::vector<std::string>> class_names;
  std::map<std::string, Kind, std::less<>> near_outputs;
  std::function<void(const Expression&)> on_parsed;           // May refuse it.
  std::function<std::string(const std::string&)> column_for;  // If set, the column that a name means.
};

// These throw kInput, with the place, the cause and the fix. A blank cut passes everything.
Expression parse_cut(Text text, const Scope& scope);
Expression parse_value(Text text, const Scope& scope);
// A value without names, such as "-2 ms", that could be compared with one of `kind`.
Number parse_constant(Text text, const Kind& kind);

// Whether `name` could be given to a class or a near: one word that the language has no other use for.
bool is_free_name(std::string_view name);

}  // namespace corrow::expr
