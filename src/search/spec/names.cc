#include "search/spec/names.h"

#include <algorithm>
#include <format>

#include "expr/lexer.h"
#include "expr/suggest.h"

namespace corrow {
namespace {

using expr::Expression;

constexpr size_t kMaxNames = 256;  // Of each sort.
constexpr int kMaxNameNesting = 32;
constexpr size_t kMaxTerms = 100'000;  // In a search, with its names written out.
constexpr size_t kMaxCells = 1 << 24;  // Of all its tables.
constexpr uint64_t kMaxAtLeast = 1'000'000'000;

// A class may be just its cut.
SpecEntry events_of(const SpecEntry& entry) { return entry.json().is_string() ? entry : entry["events"]; }

// A constant may be a bare number.
expr::Text quantity_of(const SpecEntry& entry) {
  return entry.json().is_number() ? expr::Text{entry.place(), entry.json().dump()} : entry.expression();
}

void count_terms(size_t& count, const Expression& more, const expr::Span& span) {
  count += more.root().size;
  if (count > kMaxTerms)
    span.refuse(
        std::format("with classes and quantities written out, the search is over the limit of {} numbers, "
                    "names and operators.",
                    kMaxTerms));
}

// Only read_class() puts a class's input straight after a cut. Where a user names one, it has an `and` of its
// own.
expr::NodePtr with_brief_classes(const expr::NodePtr& node) {
  const std::vector<expr::NodePtr>& operands = node->operands;
  if (node->op == expr::Op::kAnd && operands.size() == 2 && operands[1]->input.source == expr::Source::kClass)
    return operands[1];
  auto copy = std::make_shared<expr::Node>(*node);
  for (expr::NodePtr& operand : copy->operands) operand = with_brief_classes(operand);
  return copy;
}

}  // namespace

Expression ClassSpec::brief_events() const { return Expression(with_brief_classes(events.shared_root())); }

SearchNames::SearchNames(const SpecEntry& entry, ReadTables& tables, SearchSpec& search)
    : has_shifts_(entry["shifts"].given()),
      has_pairs_(entry["window"].given()),
      position_(entry["position"]),
      tables_(tables) {
  declare(entry["classes"], Sort::kClass, "class");
  declare(entry["define"], Sort::kQuantity, "quantity");
  declare(entry["tables"], Sort::kTable, "table");
  for (const std::string& name : *names_) {
    std::vector<std::string> path{name};
    resolve(path, search);
    if (const Name& read = known_.at(name); read.sort == Sort::kQuantity)
      (read.is_of_pair ? search.defined_of_pair : search.defined).push_back({name, *read.meaning});
  }
}

void SearchNames::declare(const SpecEntry& all, Sort sort, std::string_view called) {
  for (const auto& [name, entry] : all.members(kMaxNames)) {
    if (!expr::is_free_name(name))
      all.refuse(
          std::format("{} can't name a {}. Use one word of letters, digits and `_` that is no keyword or "
                      "standard column.",
                      expr::quote(name), called));
    if (sort == Sort::kClass && !entry.json().is_string())
      entry.allow({"events", "with", "window", "where", "at_least"});
    if (const auto [other, fresh] = known_.emplace(name, Name{sort, entry}); !fresh)
      entry.refuse(std::format("{} has this name too. Rename one of them.", other->second.entry.place()));
    names_->push_back(name);
  }
}

expr::Scope SearchNames::scope(expr::Context context) {
  auto find_name = [this](const std::string& name, const expr::Span& use) -> std::optional<Expression> {
    auto found = known_.find(name);
    if (found == known_.end()) return std::nullopt;
    if (found->second.is_of_pair)
      use.refuse(
          std::format("{} is about a pair, so it goes bare, in the search's `where` or a histogram. If it "
                      "means a column called `dt` or `distance`, put that in backticks.",
                      expr::quote(name)));
    const Expression& meaning = found->second.meaning.value();
    count_terms(nodes_written_out_, meaning, use);
    return meaning;
  };
  auto on_parsed = [this](const Expression& parsed) { count_terms(terms_, parsed, parsed.root().span); };
  auto find_of_pair = [this](const std::string& name, const expr::Span& use) -> std::optional<Expression> {
    auto found = known_.find(name);
    if (found == known_.end() || !found->second.is_of_pair) return std::nullopt;
    count_terms(nodes_written_out_, found->second.meaning.value(), use);
    return found->second.meaning;
  };
  return {.context = context,
          .has_delayed = has_pairs_,
          .find_name = find_name,
          .find_of_pair = find_of_pair,
          .class_names = names_,
          .on_parsed = on_parsed,
          .column_for = std::bind_front(&Position::inner, &position_)};
}

void SearchNames::resolve(std::vector<std::string>& path, SearchSpec& search) {
  Name& self = known_.at(path.back());
  if (self.meaning) return;
  const std::string_view called = self.sort == Sort::kClass ? "classes" : "definitions";
  for (const std::string& used : names_used(self)) {
    if (auto first = std::ranges::find(path, used); first != path.end()) {
      std::string cycle;
      for (; first != path.end(); ++first) cycle += *first + " -> ";
      self.entry.refuse(
          std::format("the {} form a cycle: {}{}. Define one of them without the next, or if a column "
                      "is meant, put its name in backticks.",
                      called, cycle, used));
    }
    path.push_back(used);
    resolve(path, search);
    path.pop_back();
    self.nesting = std::max(self.nesting, known_.at(used).nesting + 1);
    self.is_of_pair |= self.sort != Sort::kClass && known_.at(used).is_of_pair;
  }
  if (self.nesting > kMaxNameNesting)
    self.entry.refuse(
        std::format("this is over the limit of {} {} inside each other.", kMaxNameNesting, called));
  const expr::Scope own = scope(self.is_of_pair ? expr::Context::kPair : expr::Context::kEvent);
  self.meaning = self.sort == Sort::kClass   ? read_class(path.back(), self.entry, search)
                 : self.sort == Sort::kTable ? read_table(path.back(), self.entry, own, tables_, search)
                                             : expr::parse_value(quantity_of(self.entry), own);
  if (self.sort == Sort::kTable) cells_ += self.meaning->root().table->values.size();
  if (cells_ > kMaxCells)
    self.entry.refuse(
        std::format("with this, the search's tables are over the limit of {} cells in all.", kMaxCells));
  // A shift of the pair must not change what is about one event.
  if (has_shifts_ && !self.is_of_pair) self.meaning = self.meaning->unshifted();
  if (self.meaning->root().size > expr::kMaxNodes || self.meaning->root().depth > expr::kMaxDepth)
    self.entry.refuse("with its names written out, this is over the limit of one expression.");
}

// From the tokens, so that no parse has to run inside another.
std::vector<std::string> SearchNames::names_used(Name& name) const {
  using Token = expr::Token;
  const SpecEntry& entry = name.entry;
  std::vector<expr::Text> texts;
  auto add = [&](const SpecEntry& part) {
    if (part.given()) texts.push_back(part.expression());
  };
  if (name.sort == Sort::kQuantity) texts.push_back(quantity_of(entry));
  if (name.sort == Sort::kTable) std::ranges::for_each(table_axes(entry), add);
  if (name.sort == Sort::kClass) add(events_of(entry)), add(entry["with"]), add(entry["where"]);

  std::vector<std::string> used;
  for (const expr::Text& text : texts) {
    std::vector<Token> tokens = expr::tokenize(std::make_shared<expr::Text>(text));
    for (size_t i = 0; i + 1 < tokens.size(); ++i) {
      bool is_unit = i > 0 && tokens[i - 1].sort == Token::Sort::kNumber;
      bool is_value = tokens[i].sort == Token::Sort::kName && !is_unit && !tokens[i + 1].is("(") &&
                      !tokens[i + 1].is(".");
      if (std::string word(tokens[i].text); is_value && known_.contains(word)) used.push_back(word);
      const std::string_view word = tokens[i].text;
      const bool is_member = (word == "prompt" || word == "delayed") && tokens[i + 1].is(".");
      name.is_of_pair |= name.sort != Sort::kClass &&
                         (is_member || (has_pairs_ && is_value && (word == "dt" || word == "distance")));
    }
  }
  return used;
}

Expression SearchNames::read_class(const std::string& name, const SpecEntry& entry, SearchSpec& search) {
  Expression events = events_of(entry).cut(scope(expr::Context::kEvent));
  if (!entry["with"].given()) {
    for (const char* key : {"window", "where", "at_least"})
      if (entry[key].given())
        entry[key].refuse(
            "this needs `with`, the cut on the other event. Write with = \"true\" for any event.");
    return events;
  }
  ClassSpec spec{name, events, entry["with"].cut(scope(expr::Context::kEvent)), entry["window"].offsets(),
                 entry["where"].cut(scope(expr::Context::kClass))};
  if (entry["at_least"].given()) spec.at_least = entry["at_least"].whole(1, kMaxAtLeast);
  if (spec.window.low > spec.window.high)
    entry["window"].refuse("this is reversed, so the class would be empty. Write the smaller time first.");
  search.classes.push_back(std::move(spec));
  auto has_other = std::make_shared<expr::Node>(
      expr::Node{.op = expr::Op::kInput, .input = {.source = expr::Source::kClass, .name = name}});
  return Expression::all_of({events, Expression(has_other)});
}

std::string as_written_in(const SpecEntry& search, const std::string& name) {
  return search["define"][name].given() || search["tables"][name].given() ? name : std::format("`{}`", name);
}

}  // namespace corrow
