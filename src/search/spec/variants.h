#pragma once

#include <array>
#include <functional>

#include "search/spec/spec.h"

namespace corrow {

// One search of a sweep.
struct Variant {
  SearchSpec search;  // Without its scope.
  Offsets dt;         // Of its probes.
};

// Reads searches that differ only in kCutKeys. What they share is read once.
class VariantReader {
 public:
  static constexpr auto kCutKeys =
      std::to_array<std::string_view>({"prompt", "delayed", "window", "where", "vetoes"});

  // `search` stands in for the request's own. Both must outlive this. Throws kInput.
  VariantReader(const Json& request, const Json& search);
  ~VariantReader();

  // It has a window exactly if `search` has. Throws kInput.
  Variant vary(const std::function<const Json&(const std::string& key)>& value_of);

  const SearchRequest& first() const { return first_; }
  // The whole request for a variant.
  SearchRequest request_for(const Variant& variant) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
  SearchRequest first_;
};

}  // namespace corrow
