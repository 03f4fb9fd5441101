#pragma once

#include "base/error.h"
#include "search/search.h"

namespace corrow {

// Searches of a sweep that have one form, and differ only in cut values and window ends. One search finds the
// pairs of them all.
struct Family {
  SearchRequest request;             // That one, or the family's only search.
  std::vector<SearchSpec> variants;  // Without their scope.
  std::vector<size_t> places;        // Of the variants, in the sweep.
  expr::Expression bearing;          // The first variant's: see bearing_on_live_time().
};

// Reads a request that has `sweep`. Throws kInput.
std::vector<Family> read_families(const Json& request, const Timeline& timeline);

// Does `work`, and makes any input error name that search of the sweep.
template <class Work>
decltype(auto) for_place(size_t place, Work work) {
  try {
    return work();
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    fail(Fault::kInput, "sweep[{}]: {}", place, error.what());
  }
}

// The same for work that searches share. There is no telling which of several an error is for, and it may be
// for none of them alone, so the caller is to split the sweep.
template <class Work>
decltype(auto) for_places(std::span<const size_t> places, Work work) {
  return for_place(places.front(), [&]() -> decltype(auto) {
    try {
      return work();
    } catch (const Error& error) {
      if (places.size() == 1 || error.fault() != Fault::kInput) throw;
      fail(Fault::kInput, "{}\nThis may be for any of {} searches that share their work. {}", error.what(),
           places.size(), kSplitTheSweep);
    }
  });
}

}  // namespace corrow
