#pragma once

#include "expr/builder.h"

namespace corrow::expr {

// What names mean in one scope. Each call throws kInput, with the fix, for a name that means nothing there.
class Names {
 public:
  Names(const Scope& scope, const Builder& builder) : scope_(scope), builder_(builder) {}

  NodePtr bare(const Token& name) const;
  // `owner.name`, as in `prompt.energy`.
  NodePtr qualified(const Token& owner, const Token& name) const;
  NodePtr call(const Token& function, std::vector<NodePtr> arguments, const Span& span) const;

  // Whether a call of `function` starts with a member, as in `dt(prompt)`.
  static bool takes_member(std::string_view function);
  NodePtr member_call(const Token& function, const Token& member, std::vector<NodePtr> arguments,
                      const Span& span) const;

 private:
  std::vector<std::string> subject_names() const;
  Subject subject(const Token& name) const;
  // A column, a name that the search defines, `r` or `rho`.
  NodePtr of_subject(Subject subject, const Token& name, const Span& span) const;
  NodePtr written_out(const Expression& value, const Span& use) const;
  NodePtr separation(std::string_view name, Subject to, Subject from, const Span& span) const;
  NodePtr bare_separation(const Token& name) const;
  NodePtr near_output(const Token& name) const;

  const Scope& scope_;
  const Builder& builder_;
};

}  // namespace corrow::expr
