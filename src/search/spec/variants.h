#pragma once

#include <array>
#include <functional>

#include "search/spec/bins.h"

namespace corrow {

// One search of a sweep.
struct Variant {
  SearchSpec search;  // Without its scope.
  Offsets dt;         // Of its probes.
  size_t terms = 0;   // That it shares with no other.
};

// Reads searches that differ only in kCutKeys. What they share is read once.
class VariantReader {
 public:
  static constexpr auto kCutKeys =
      std::to_array<std::string_view>({"prompt", "delayed", "window", "where", "vetoes"});

  // `search` stands in for the request's own. All must outlive this. Throws kInput.
  VariantReader(const Json& request, const SpecEntry& search, ReadTables& tables);
  ~VariantReader();

  // It has a window exactly if `search` has. Throws kInput.
  Variant vary(const std::function<const Json&(const std::string& key)>& value_of);

  const SearchRequest& first() const { return first_; }
  size_t first_terms() const { return first_terms_; }
  // The whole request for a variant.
  SearchRequest request_for(const Variant& variant) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
  SearchRequest first_;
  size_t first_terms_;
};

}  // namespace corrow
