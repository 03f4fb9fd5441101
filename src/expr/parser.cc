// Recursive descent, with Python's precedence:
//   or < and < not < comparisons < | < & < shifts < + - < * / // % < signs < ** < names, numbers and calls
#include <algorithm>
#include <format>
#include <span>

#include "expr/names.h"
#include "expr/suggest.h"

namespace corrow::expr {
namespace {

struct Infix {
  std::string_view symbol;
  Op op;
  int level = 0;  // Higher binds tighter.
};
constexpr auto kInfixes = std::to_array<Infix>({
    {"|", Op::kBitOr, 0},
    {"&", Op::kBitAnd, 1},
    {"<<", Op::kShiftLeft, 2},
    {">>", Op::kShiftRight, 2},
    {"+", Op::kAdd, 3},
    {"-", Op::kSubtract, 3},
    {"*", Op::kMultiply, 4},
    {"/", Op::kDivide, 4},
    {"//", Op::kFloorDivide, 4},
    {"%", Op::kModulo, 4},
});
constexpr int kShiftLevel = 2;

// `>` and `>=` become `<` and `<=` with their operands swapped.
constexpr auto kComparisons = std::to_array<Infix>({
    {"<", Op::kLess},
    {"<=", Op::kLessEqual},
    {">", Op::kLess},
    {">=", Op::kLessEqual},
    {"==", Op::kEqual},
    {"!=", Op::kNotEqual},
});

bool is_logic_in_capitals(const Token& token) {
  constexpr auto kWords = std::to_array<std::string_view>({"AND", "And", "OR", "Or", "NOT", "Not"});
  return token.sort == Token::Sort::kName && std::ranges::contains(kWords, token.text);
}

// Whether `&` or `|` stands for `and` or `or` here, and so looks as loose as those.
bool joins_conditions(const Node& node) {
  return node.is_condition() || ((node.op == Op::kBitAnd || node.op == Op::kBitOr) &&
                                 std::ranges::any_of(node.operands, [](const NodePtr& operand) {
                                   return joins_conditions(*operand);
                                 }));
}

class Parser {
 public:
  Parser(Text text, const Scope& scope)
      : source_(std::make_shared<Text>(std::move(text))),
        tokens_(tokenize(source_)),
        builder_(scope.context == Context::kLoad),
        names_(scope, builder_) {}

  bool blank() const { return tokens_.size() == 1; }
  NodePtr cut() { return builder_.condition(value()); }

  NodePtr value() {
    NodePtr node = either();
    if (peek().is(")")) peek().span.refuse("this `)` closes nothing.");
    if (peek().sort != Token::Sort::kEnd) refuse_after_value("an operator, such as `and`,");
    return node;
  }

 private:
  const Token& peek() const { return tokens_[next_]; }
  bool accept(std::string_view symbol) { return peek().is(symbol) && (++next_, true); }
  const Infix* peek_among(std::span<const Infix> choices) const {
    auto found = std::ranges::find_if(choices, [&](const Infix& infix) { return peek().is(infix.symbol); });
    return found == choices.end() ? nullptr : &*found;
  }
  // A column may be called `in` too.
  bool is_in_at(size_t at) const {
    return tokens_[at].sort == Token::Sort::kName && tokens_[at].text == "in" &&
           (tokens_[at + 1].is("(") || tokens_[at + 1].is("["));
  }
  bool is_membership_next() const { return is_in_at(peek().is("not") ? next_ + 1 : next_); }
  // From the token `first` to the last one read.
  Span since(size_t first) const { return {source_, tokens_[first].span.begin, tokens_[next_ - 1].span.end}; }

  [[noreturn]] void refuse_next(std::string_view wanted) const {
    if (peek().is("["))
      peek().span.refuse(
          "a list goes only after `in`. Write `1 <= energy <= 2` for a range, or `dir_0` for an element of "
          "an "
          "array.");
    bool end = peek().sort == Token::Sort::kEnd;
    peek().span.refuse(
        std::format("{} is missing {}.", wanted, end ? "at the end" : "before " + quote(peek().span.text())));
  }

  [[noreturn]] void refuse_after_value(std::string_view wanted) const {
    const Token& last = tokens_[next_ - 1];
    for (const Token* token : {&peek(), &last})
      if (is_logic_in_capitals(*token)) token->span.refuse("write `and`, `or` and `not` in lower case.");
    if (peek().is(",") && last.sort == Token::Sort::kNumber)
      peek().span.refuse("the decimal mark is a point.");
    if (peek().sort == Token::Sort::kName && find_unit(peek().text))
      peek().span.refuse(std::format("a unit follows a number. Write `* 1 {}`.", peek().text));
    refuse_next(wanted);
  }

  NodePtr nested(NodePtr (Parser::*rule)()) {
    if (++nesting_ > kMaxNesting)
      peek().span.refuse(std::format("this is over the limit of {} levels of nesting.", kMaxNesting));
    NodePtr node = (this->*rule)();
    --nesting_;
    return node;
  }

  NodePtr list(std::string_view symbol, Op op, NodePtr (Parser::*rule)()) {
    size_t first = next_;
    NodePtr alone = (this->*rule)();
    if (!peek().is(symbol)) return alone;
    std::vector operands{std::move(alone)};
    while (accept(symbol)) operands.push_back((this->*rule)());
    return builder_.apply(op, std::move(operands), since(first));
  }
  NodePtr either() { return list("or", Op::kOr, &Parser::both); }
  NodePtr both() { return list("and", Op::kAnd, &Parser::negation); }

  NodePtr negation() {
    size_t first = next_;
    if (!accept("not")) return comparison();
    // `!` binds tightest in C++, and `not` loosely in Python. So `!` is taken only where the two agree.
    const bool is_mark = tokens_[first].span.text() == "!";
    NodePtr operand = nested(is_mark && !peek().is("not") ? &Parser::signed_value : &Parser::negation);
    if (is_mark && (peek_among(kInfixes) || peek_among(kComparisons) || is_membership_next()))
      refuse_negation(first, peek());
    return builder_.apply(Op::kNot, {operand}, since(first));
  }

  [[noreturn]] void refuse_negation(size_t negation, const Token& next) const {
    const Span& span = tokens_[negation].span;
    span.refuse(std::format(
        "it is unclear whether this `{0}` goes with the first value, or with all around the `{1}`. Add "
        "parentheses: `({0} a) {1} b` or `{0} (a {1} b)`.",
        span.text(), next.text));
  }

  // `&` and `|` bind tighter than a comparison in Python and looser in C++, so they are refused beside one.
  NodePtr comparison() {
    size_t first = next_;
    NodePtr left = infixes(kShiftLevel);
    if (peek_among(kInfixes)) {
      const Token& bit_operator = peek();
      left = continue_infixes(left, first, 0);
      if (first > 0 && tokens_[first - 1].is("not") && joins_conditions(*left))
        refuse_negation(first - 1, bit_operator);
      if (peek_among(kComparisons) || is_membership_next()) refuse_bit_operator(since(first));
      return left;
    }
    if (is_membership_next()) return membership(left, first);
    std::vector<NodePtr> links;
    size_t left_first = first;
    while (const Infix* infix = peek_among(kComparisons)) {
      size_t right_first = ++next_;
      NodePtr right = infixes(kShiftLevel);
      if (peek_among(kInfixes)) refuse_bit_operator(peek().span);
      auto operands = infix->symbol.starts_with('>') ? std::vector{right, left} : std::vector{left, right};
      links.push_back(builder_.apply(infix->op, std::move(operands), since(left_first)));
      left = right;
      left_first = right_first;
    }
    if (links.empty()) return left;
    return links.size() == 1 ? links.front() : builder_.apply(Op::kAnd, std::move(links), since(first));
  }

  NodePtr membership(const NodePtr& value, size_t first) {
    const bool negated = accept("not");
    const std::string_view closing = tokens_[++next_].is("(") ? ")" : "]";
    ++next_;
    std::vector<NodePtr> tests;
    while (!accept(closing)) {
      const NodePtr item = nested(&Parser::either);
      tests.push_back(builder_.apply(Op::kEqual, {value, item}, since(first)));
      if (!accept(",") && !peek().is(closing)) refuse_next(std::format("a `,` or a `{}`", closing));
    }
    if (tests.size() == 2 && !value->kind.unknown && value->kind != kPlain)
      since(first).refuse(
          "this looks like a range, but `in` asks for just these two values. For a range write "
          "`LOW <= energy <= HIGH`, or else use `==` and `or`.");
    const NodePtr any = builder_.apply(Op::kOr, std::move(tests), since(first));
    return negated ? builder_.apply(Op::kNot, {any}, since(first)) : any;
  }

  [[noreturn]] static void refuse_bit_operator(const Span& span) {
    span.refuse(
        "a bit operator beside a comparison needs parentheses, since languages disagree on which comes "
        "first. "
        "Write `(flags & 1) != 0` to test bits, or `and` and `or` to join comparisons.");
  }

  NodePtr infixes(int level) {
    size_t first = next_;
    return continue_infixes(signed_value(), first, level);
  }

  NodePtr continue_infixes(NodePtr left, size_t first, int level) {
    for (const Infix* infix; (infix = peek_among(kInfixes)) && infix->level >= level;) {
      ++next_;
      NodePtr right = infixes(infix->level + 1);
      left = builder_.apply(infix->op, {left, right}, since(first));
    }
    return left;
  }

  NodePtr signed_value() {
    size_t first = next_;
    if (accept("+")) return nested(&Parser::signed_value);
    if (!accept("-") && !accept("~")) return raised();
    NodePtr operand = nested(&Parser::signed_value);
    return builder_.apply(tokens_[first].is("-") ? Op::kNegate : Op::kBitNot, {operand}, since(first));
  }

  NodePtr raised() {
    size_t first = next_;
    NodePtr base = primary();
    if (!peek().is("**")) return base;
    if (tokens_[first].sort == Token::Sort::kNumber && next_ - first == 2 && tokens_[first].text != "1")
      since(first).refuse(
          std::format("it is unclear whether `**` raises the unit or the whole value. Write `({0} {1})**2` "
                      "or `{0} * (1 {1})**2`.",
                      tokens_[first].text, tokens_[first + 1].text));
    ++next_;
    NodePtr exponent = nested(&Parser::signed_value);
    return builder_.apply(Op::kPower, {base, exponent}, since(first));
  }

  NodePtr primary() {
    const Token& token = peek();
    if (accept("(")) {
      NodePtr inner = nested(&Parser::either);
      if (!accept(")")) refuse_after_value("a `)`");
      return inner;
    }
    if (token.sort == Token::Sort::kNumber) {
      ++next_;
      const bool has_unit =
          peek().sort == Token::Sort::kName && !is_logic_in_capitals(peek()) && !is_in_at(next_);
      return builder_.number(token, has_unit ? &tokens_[next_++] : nullptr);
    }
    if (token.is("not")) token.span.refuse("put this negation in parentheses, as in `(not muon)`.");
    name("a value");
    if (!accept(".")) return peek().is("(") ? call(token) : names_.bare(token);
    const Token& column = name("a column");
    if (peek().is("(")) token.span.refuse(kNoPrefix);
    return names_.qualified(token, column);
  }

  const Token& name(std::string_view wanted) {
    if (!peek().is_name()) refuse_next(wanted);
    return tokens_[next_++];
  }

  NodePtr call(const Token& function) {
    size_t first = next_++ - 1;
    const Token* member = Names::takes_member(function.text) ? &name("a member, such as `prompt`,") : nullptr;
    std::vector<NodePtr> arguments;
    if (!member) arguments.push_back(nested(&Parser::either));
    while (accept(",")) arguments.push_back(nested(&Parser::either));
    if (!accept(")")) refuse_after_value("a `)`");
    return member ? names_.member_call(function, *member, std::move(arguments), since(first))
                  : names_.call(function, std::move(arguments), since(first));
  }

  std::shared_ptr<const Text> source_;
  std::vector<Token> tokens_;
  Builder builder_;
  Names names_;
  size_t next_ = 0;
  int nesting_ = 0;
};

Expression announced(NodePtr root, const Scope& scope) {
  Expression parsed(std::move(root));
  if (scope.on_parsed) scope.on_parsed(parsed);
  return parsed;
}

}  // namespace

Expression parse_cut(Text text, const Scope& scope) {
  Parser parser(std::move(text), scope);
  return parser.blank() ? Expression() : announced(parser.cut(), scope);
}

Expression parse_value(Text text, const Scope& scope) {
  return announced(Parser(std::move(text), scope).value(), scope);
}

Number parse_constant(Text text, const Kind& kind) {
  Expression value = parse_value(std::move(text), {});
  const Node& node = value.root();
  if (node.op != Op::kNumber) node.span.refuse("a constant is needed here, such as `1 ms`.");
  bool bare_suits = node.kind == kPlain && (node.number.real == 0 || !kind.needs_unit());
  if (node.kind != kind && !kind.unknown && !bare_suits)
    node.span.refuse(std::format(
        "{} is {}, but this must be {}. {}", quote(node.span.text()), describe(node.kind), describe(kind),
        kind == kPlain ? "Remove the unit." : std::format("Give it a unit such as {}.", unit_name(kind))));
  return node.number;
}

}  // namespace corrow::expr
