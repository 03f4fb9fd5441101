#include "search/spec_classes.h"

#include <algorithm>
#include <format>

#include "expr/lexer.h"
#include "expr/suggest.h"

namespace corrow {
namespace {

using expr::Expression;

constexpr size_t kMaxClasses = 256;
constexpr int kMaxClassNesting = 32;
constexpr size_t kMaxNodesWrittenOut = 100'000;  // Over all uses of classes in a search.

// A class may be just its cut.
SpecEntry events_of(const SpecEntry& entry) { return entry.json().is_string() ? entry : entry["events"]; }

}  // namespace

ClassTable::ClassTable(const SpecEntry& classes, SearchSpec& search) {
  for (const auto& [name, entry] : classes.members(kMaxClasses)) {
    if (!expr::is_free_name(name))
      classes.refuse(
          std::format("{} can't name a class. Use one word of letters, digits and `_` that is no keyword or "
                      "standard column.",
                      expr::quote(name)));
    if (!entry.json().is_string()) entry.allow({"events", "with", "window", "where"});
    classes_.emplace(name, Class{entry});
    names_->push_back(name);
  }
  for (const std::string& name : *names_) {
    std::vector<std::string> path{name};
    resolve(path, search);
  }
}

expr::Scope ClassTable::scope(expr::Context context) {
  auto find_class = [this](const std::string& name, const expr::Span& use) -> std::optional<Expression> {
    auto found = classes_.find(name);
    if (found == classes_.end()) return std::nullopt;
    const Expression& cut = found->second.cut.value();
    nodes_written_out_ += cut.root().size;
    if (nodes_written_out_ > kMaxNodesWrittenOut)
      use.refuse(std::format(
          "with classes written out, the search is over the limit of {} numbers, names and operators.",
          kMaxNodesWrittenOut));
    return cut;
  };
  return {.context = context, .find_class = find_class, .class_names = names_};
}

void ClassTable::resolve(std::vector<std::string>& path, SearchSpec& search) {
  Class& self = classes_.at(path.back());
  if (self.cut) return;
  for (const std::string& used : classes_used(self.entry)) {
    if (auto first = std::ranges::find(path, used); first != path.end()) {
      std::string cycle;
      for (; first != path.end(); ++first) cycle += *first + " -> ";
      self.entry.refuse(
          std::format("the classes form a cycle: {}{}. Define one of them without the next, or if a column "
                      "is meant, put its name in backticks.",
                      cycle, used));
    }
    path.push_back(used);
    resolve(path, search);
    path.pop_back();
    self.nesting = std::max(self.nesting, classes_.at(used).nesting + 1);
  }
  if (self.nesting > kMaxClassNesting)
    self.entry.refuse(
        std::format("this is over the limit of {} classes inside each other.", kMaxClassNesting));
  self.cut = read(path.back(), self.entry, search);
}

// From the tokens, so that no parse has to run inside another.
std::vector<std::string> ClassTable::classes_used(const SpecEntry& entry) const {
  using Sort = expr::Token::Sort;
  std::vector<std::string> used;
  for (const SpecEntry& cut : {events_of(entry), entry["with"], entry["where"]}) {
    if (!cut.given()) continue;
    std::vector<expr::Token> tokens = expr::tokenize(std::make_shared<expr::Text>(cut.expression()));
    for (size_t i = 0; i + 1 < tokens.size(); ++i) {
      bool is_unit = i > 0 && tokens[i - 1].sort == Sort::kNumber;
      bool is_value =
          tokens[i].sort == Sort::kName && !is_unit && !tokens[i + 1].is("(") && !tokens[i + 1].is(".");
      if (std::string name(tokens[i].text); is_value && classes_.contains(name)) used.push_back(name);
    }
  }
  return used;
}

Expression ClassTable::read(const std::string& name, const SpecEntry& entry, SearchSpec& search) {
  Expression events = events_of(entry).cut(scope(expr::Context::kEvent));
  if (!entry["with"].given()) {
    for (const char* key : {"window", "where"})
      if (entry[key].given())
        entry[key].refuse(
            "this needs `with`, the cut on the other event. Write with = \"true\" for any event.");
    return events;
  }
  ClassSpec spec{name, events, entry["with"].cut(scope(expr::Context::kEvent)), entry["window"].offsets(),
                 entry["where"].cut(scope(expr::Context::kClass))};
  if (spec.window.low > spec.window.high)
    search.warnings.push_back(
        std::format("{}.window ends before it starts, so the class is empty.", entry.place()));
  search.classes.push_back(std::move(spec));
  auto has_other = std::make_shared<expr::Node>(
      expr::Node{.op = expr::Op::kInput, .input = {.source = expr::Source::kClass, .name = name}});
  return Expression::all_of({events, Expression(has_other)});
}

}  // namespace corrow
