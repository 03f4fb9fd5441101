#include "base/rights.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/error.h"

namespace corrow {

void check_dataset_pattern(const std::string& pattern) {
  constexpr size_t kMostBytes = 128;
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) || std::string_view("_-.*").contains(static_cast<char>(c));
  };
  if (pattern.empty() || pattern.size() > kMostBytes || !std::ranges::all_of(pattern, allowed))
    fail(Fault::kInput,
         "write: {:.200?} is no dataset's name, nor one with '*' for any text, as in \"ana.*\"", pattern);
}

bool owns(const Caller& caller, const std::string& dataset) {
  return std::ranges::any_of(caller.datasets, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), dataset.c_str(), 0) == 0;
  });
}

void authorise(const Caller& caller, std::string_view operation, Role needs, bool or_owner,
               const Json& request) {
  if (caller.role >= needs) return;
  std::string owning;
  if (or_owner && !caller.datasets.empty()) {
    const Json dataset = request.value("dataset", Json());
    const std::string name = dataset.is_null() ? "main" : dataset.get<std::string>();
    if (owns(caller, name)) return;
    owning = std::format("; the dataset {:.200?} is none of their own, which are {}", name, caller.datasets);
  }
  fail(Fault::kDenied, "'{}' needs the role {}, and user '{}' has the role {}{}", operation, role_name(needs),
       caller.user, role_name(caller.role), owning);
}

}  // namespace corrow
