#pragma once

#include <map>

#include "search/spec_entry.h"

namespace corrow {

// A search's classes, and the scopes in which cuts can name them.
class ClassTable {
 public:
  // Adds the classes that have `with`, and any warnings, to `search`. Throws kInput.
  ClassTable(const SpecEntry& classes, SearchSpec& search);
  ClassTable(const ClassTable&) = delete;

  // Must not outlive the table.
  expr::Scope scope(expr::Context context);

 private:
  struct Class {
    SpecEntry entry;
    std::optional<expr::Expression> cut;
    int nesting = 1;
  };

  // Reads the class `path.back()`, after those that it uses.
  void resolve(std::vector<std::string>& path, SearchSpec& search);
  std::vector<std::string> classes_used(const SpecEntry& entry) const;
  expr::Expression read(const std::string& name, const SpecEntry& entry, SearchSpec& search);

  std::map<std::string, Class> classes_;
  std::shared_ptr<std::vector<std::string>> names_ = std::make_shared<std::vector<std::string>>();
  size_t nodes_written_out_ = 0;
};

}  // namespace corrow
