#pragma once

#include <map>

#include "search/spec/bins.h"
#include "search/spec/friends.h"

namespace corrow {

// The names that a search defines: its classes, quantities and tables. Gives the scopes in which expressions
// can use them.
class SearchNames {
 public:
  // Adds the classes that have `with`, the quantities, the tables and any warnings to `search`. Throws
  // kInput.
  SearchNames(const SpecEntry& entry, ReadTables& tables, SearchSpec& search);
  SearchNames(const SearchNames&) = delete;

  // Must not outlive this.
  expr::Scope scope(expr::Context context);
  bool is_of_pair(const std::string& name) const {
    return known_.contains(name) && known_.at(name).is_of_pair;
  }
  // The limit on terms holds for each search of a sweep.
  void begin_search() { nodes_written_out_ = terms_ = 0; }
  // Of all that was parsed in its scopes since then.
  size_t terms() const { return terms_; }

 private:
  enum class Sort : uint8_t { kClass, kQuantity, kTable };
  struct Name {
    Sort sort;
    SpecEntry entry;
    std::optional<expr::Expression> meaning;
    int nesting = 1;
    bool is_of_pair = false;
  };

  void declare(const SpecEntry& all, Sort sort, std::string_view called);
  // Reads the name `path.back()`, after those that it uses.
  void resolve(std::vector<std::string>& path, SearchSpec& search);
  // Notes too whether its own text is about a pair.
  std::vector<std::string> names_used(Name& name) const;
  expr::Expression read_class(const std::string& name, const SpecEntry& entry, SearchSpec& search);

  const bool has_shifts_;
  const bool has_pairs_;
  const Position position_;
  ReadTables& tables_;
  std::map<std::string, Name> known_;
  std::shared_ptr<std::vector<std::string>> names_ = std::make_shared<std::vector<std::string>>();
  size_t nodes_written_out_ = 0;
  size_t terms_ = 0;
  size_t cells_ = 0;
};

// For an expression: the search's quantity or table of that name, or else the column, even if a class hides
// it.
std::string as_written_in(const SpecEntry& search, const std::string& name);

}  // namespace corrow
