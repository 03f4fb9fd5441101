#pragma once

#include "expr/expression.h"
#include "expr/lexer.h"

namespace corrow::expr {

// Makes nodes, and refuses those whose kinds would silently give wrong physics or that break a limit.
class Builder {
 public:
  // When loading, a file's columns are bare numbers until multiplied by a unit, so bare numbers go with any
  // kind; and constants stay as written, to be worked out exactly.
  explicit Builder(bool loading) : loading_(loading) {}

  // `unit` may be null.
  NodePtr number(const Token& digits, const Token* unit) const;
  NodePtr input(Input input, const Kind& kind, Span span) const;
  NodePtr apply(Op op, std::vector<NodePtr> operands, Span span) const;
  // `node` as true or false: an integer such as `flags & 1` is true unless it is 0 or null.
  NodePtr condition(NodePtr node) const;
  // `where(test, yes, no)`.
  NodePtr choice(NodePtr test, NodePtr yes, NodePtr no, const Span& span) const;

 private:
  Kind kind_of(const Node& node) const;
  // The kind that values have in common if they are compared or added.
  Kind common_kind(const Node& left, const Node& right) const;

  bool loading_;
};

}  // namespace corrow::expr
