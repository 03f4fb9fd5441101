#pragma once

#include "expr/expression.h"

namespace corrow::expr {

struct Token {
  enum class Sort { kNumber, kName, kQuotedName, kSymbol, kEnd };
  Sort sort = Sort::kEnd;
  std::string_view text;  // Without backticks; `&&`, `||` and `!` read as the symbols `and`, `or` and `not`.
  Span span;

  bool is(std::string_view symbol) const {
    return sort == Sort::kSymbol && text.front() == symbol.front() && text == symbol;
  }
  bool is_name() const { return sort == Sort::kName || sort == Sort::kQuotedName; }
};

// For `np.abs(z)` and `TMath::Abs(z)`.
inline constexpr std::string_view kNoPrefix = "a function takes no prefix. Write it as in `abs(z)`.";

// The last token is kEnd. Throws kInput for what is no part of the language.
std::vector<Token> tokenize(const std::shared_ptr<const Text>& source);

}  // namespace corrow::expr
