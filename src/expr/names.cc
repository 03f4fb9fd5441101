#include "expr/names.h"

#include <algorithm>
#include <array>
#include <format>
#include <ranges>

#include "expr/suggest.h"

namespace corrow::expr {
namespace {

struct Function {
  std::string_view name;
  Op op;
  size_t arguments;
};
constexpr auto kFunctions = std::to_array<Function>({
    {"sqrt", Op::kSqrt, 1},   {"abs", Op::kAbs, 1},   {"min", Op::kMin, 2},     {"max", Op::kMax, 2},
    {"isnan", Op::kIsNan, 1}, {"pow", Op::kPower, 2}, {"exp", Op::kExp, 1},     {"log", Op::kLog, 1},
    {"log10", Op::kLog10, 1}, {"sin", Op::kSin, 1},   {"cos", Op::kCos, 1},     {"asin", Op::kAsin, 1},
    {"acos", Op::kAcos, 1},   {"atan", Op::kAtan, 1}, {"atan2", Op::kAtan2, 2}, {"tanh", Op::kTanh, 1},
    {"floor", Op::kFloor, 1}, {"int", Op::kInt, 1},   {"where", Op::kWhere, 3},
});

bool is_word(const Token& token, std::string_view word) {
  return token.sort == Token::Sort::kName && token.text == word;
}

}  // namespace

bool is_free_name(std::string_view name) {
  constexpr auto kTaken = std::to_array<std::string_view>(
      {"and",    "or", "not", "true", "false", "True", "False", "time",     "run",     "event",
       "energy", "x",  "y",   "z",    "r",     "rho",  "dt",    "distance", "address", "raw"});
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_0123456789";
  return !name.empty() && name.find_first_not_of(kLetters) == std::string_view::npos &&
         (name[0] < '0' || name[0] > '9') && !std::ranges::contains(kTaken, name);
}

NodePtr Names::bare(const Token& name) const {
  if (is_word(name, "true") || is_word(name, "True")) return builder_.apply(Op::kAnd, {}, name.span);
  if (is_word(name, "false") || is_word(name, "False")) return builder_.apply(Op::kOr, {}, name.span);
  if (scope_.context == Context::kLoad)
    return builder_.input(Input::column(std::string(name.text)), kPlain, name.span);
  if (scope_.context != Context::kEvent && (is_word(name, "distance") || is_word(name, "dt")))
    return bare_separation(name);
  if (scope_.context == Context::kPair) {
    const std::optional<Expression> meant =
        scope_.find_of_pair ? scope_.find_of_pair(std::string(name.text), name.span) : std::nullopt;
    return meant ? written_out(*meant, name.span) : near_output(name);
  }
  return of_subject(Subject::kEvent, name, name.span);
}

NodePtr Names::qualified(const Token& owner, const Token& name) const {
  Span span{owner.span.source, owner.span.begin, name.span.end};
  if (scope_.context == Context::kLoad)
    return builder_.input(Input::column(std::format("{}.{}", owner.text, name.text)), kPlain, span);
  if (scope_.context == Context::kEvent)
    span.refuse(
        std::format("this cut sees one event. Write just {}, or move the comparison to `where`. A column "
                    "whose name has a dot goes in backticks.",
                    quote(name.text)));
  return of_subject(subject(owner), name, span);
}

NodePtr Names::call(const Token& function, std::vector<NodePtr> arguments, const Span& span) const {
  const auto* found = std::ranges::find(kFunctions, function.text, &Function::name);
  if (found == kFunctions.end()) {
    std::vector<std::string> known;
    for (const Function& each : kFunctions) known.emplace_back(each.name);
    if (scope_.context == Context::kVeto) known.insert(known.end(), {"distance", "dt", "line_distance"});
    function.span.refuse(std::format("{} is no function. {}", quote(function.text),
                                     suggest(function.text, known, "functions")));
  }
  bool takes_more = found->op == Op::kMin || found->op == Op::kMax;
  if (arguments.size() < found->arguments || (arguments.size() > found->arguments && !takes_more))
    span.refuse(
        std::format("`{}` takes {}{}, not {}.", found->name,
                    std::array{"one argument", "two arguments", "three arguments"}[found->arguments - 1],
                    takes_more ? " or more" : "", arguments.size()));
  if (found->op == Op::kWhere) return builder_.choice(arguments[0], arguments[1], arguments[2], span);
  if (!takes_more) return builder_.apply(found->op, std::move(arguments), span);
  return *std::ranges::fold_left_first(arguments, [&](NodePtr left, NodePtr right) {
    return builder_.apply(found->op, {std::move(left), std::move(right)}, span);
  });
}

bool Names::takes_member(std::string_view function) {
  return function == "distance" || function == "dt" || function == "line_distance";
}

NodePtr Names::member_call(const Token& function, const Token& member, std::vector<NodePtr> arguments,
                           const Span& span) const {
  bool line = function.text == "line_distance";
  if (scope_.context == Context::kEvent || scope_.context == Context::kLoad)
    span.refuse(
        std::format("`{}` needs two events, and only one is seen here. Move it to `where`.", function.text));
  if (!line && scope_.context != Context::kVeto)
    span.refuse(std::format("only a veto or a near names a member. Write just `{}`.", function.text));
  Subject whose = subject(member);
  if (arguments.size() != (line ? 6 : 0))
    span.refuse(
        line ? "write `line_distance(prompt, x, y, z, ux, uy, uz)`: a member, a point on the track and its "
               "direction."
             : std::format("write `{}({})`, with nothing after the member.", function.text, member.text));
  if (!line) return separation(function.text, whose, Subject::kEvent, span);
  for (const char* axis : {"z", "y", "x"})
    arguments.insert(arguments.begin(), builder_.input(Input::column(axis, whose), kLength, member.span));
  return builder_.apply(Op::kLineDistance, std::move(arguments), span);
}

std::vector<std::string> Names::subject_names() const {
  if (scope_.context == Context::kClass) return {"other"};
  std::vector<std::string> names{"prompt"};
  if (scope_.has_delayed) names.emplace_back("delayed");
  if (scope_.member) names.emplace_back("member");
  return names;
}

Subject Names::subject(const Token& name) const {
  std::vector<std::string> known = subject_names();
  if (std::ranges::contains(known, name.text)) {
    if (name.text == "member") return *scope_.member;
    return name.text == "prompt"    ? Subject::kPrompt
           : name.text == "delayed" ? Subject::kDelayed
                                    : Subject::kOther;
  }
  if (name.text == "member" && scope_.context == Context::kVeto)
    name.span.refuse("`member` has a meaning only in a `where` with `around`. Write `prompt` or `delayed`.");
  if (name.text == "delayed" && scope_.context != Context::kClass)
    name.span.refuse(
        "a search for single events has no `delayed`. Write `prompt`, or give the search a `window`.");
  name.span.refuse(
      std::format("{} names no event here. {}", quote(name.text), suggest(name.text, known, "events")));
}

NodePtr Names::of_subject(Subject subject, const Token& name, const Span& span) const {
  if (is_word(name, "r")) return builder_.input({Source::kR, subject}, kLength, span);
  if (is_word(name, "rho")) return builder_.input({Source::kRho, subject}, kLength, span);
  std::string text(name.text);
  if (name.sort == Token::Sort::kName && scope_.find_name) {
    if (std::optional<Expression> meant = scope_.find_name(text, span))
      return written_out(meant->with_subject(Subject::kEvent, subject), span);
  }
  const std::string column = scope_.column_for ? scope_.column_for(text) : text;
  return std::make_shared<Node>(Node{.op = Op::kInput,
                                     .input = Input::column(column, subject),
                                     .class_names = scope_.class_names,
                                     .kind = column == text ? column_kind(text) : kLength,
                                     .span = span});
}

NodePtr Names::written_out(const Expression& value, const Span& use) const {
  if (value.root().is_condition()) return builder_.apply(Op::kAnd, {value.shared_root()}, use);
  auto named = std::make_shared<Node>(value.root());
  named->span = use;
  return named;
}

NodePtr Names::separation(std::string_view name, Subject to, Subject from, const Span& span) const {
  return name == "dt" ? builder_.input(Input::dt(to, from), kTime, span)
                      : builder_.input(Input::distance(to, from), kLength, span);
}

NodePtr Names::bare_separation(const Token& name) const {
  if (scope_.context == Context::kClass)
    return separation(name.text, Subject::kOther, Subject::kEvent, name.span);
  if (scope_.context == Context::kVeto) {
    std::string choices;
    for (const std::string& member : subject_names())
      choices += std::format("{}`{}({})`", choices.empty() ? "" : " or ", name.text, member);
    name.span.refuse(
        std::format("bare `{}` is ambiguous in a veto or a near. Write {}.", name.text, choices));
  }
  if (!scope_.has_delayed)
    name.span.refuse(
        std::format("a search for single events has no `{}`. Give the search a `window`.", name.text));
  return separation(name.text, Subject::kDelayed, Subject::kPrompt, name.span);
}

NodePtr Names::near_output(const Token& name) const {
  if (auto found = scope_.near_outputs.find(name.text); found != scope_.near_outputs.end())
    return builder_.input({.source = Source::kNear, .name = found->first}, found->second, name.span);
  for (std::string_view owner : {"prompt", "delayed"}) {
    if (name.text.starts_with(std::format("{}_", owner)))
      name.span.refuse(std::format("write {}, with a dot.",
                                   quote(std::format("{}.{}", owner, name.text.substr(owner.size() + 1)))));
  }
  auto known = scope_.near_outputs | std::views::keys | std::ranges::to<std::vector>();
  if (scope_.has_delayed) known.insert(known.end(), {"dt", "distance"});
  std::string owned = quote(std::format("prompt.{}", name.text));
  if (scope_.has_delayed) owned += " or " + quote(std::format("delayed.{}", name.text));
  name.span.refuse(std::format("{} is unknown here. {} A column needs its event: {}.", quote(name.text),
                               suggest(name.text, known, "bare names"), owned));
}

}  // namespace corrow::expr
