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

// The operation refuses values of any other form.
void Claim::take_datasets(const Json& request, bool but_its_own) {
  const auto part = [](const Json& object, const char* key) -> const Json& {
    static const Json kNone;
    return object.contains(key) ? object[key] : kNone;
  };
  const Json& own = part(request, "dataset");
  dataset_ = own.is_string() ? own.get<std::string>() : "main";
  if (!but_its_own) read_.insert(dataset_);
  // Each is a "DATASET@SNAPSHOT", or a list of them.
  for (const Json* others :
       {&part(request, "of"), &part(request, "holds"), &part(part(request, "search"), "friends")}) {
    for (const Json& other : *others) {
      if (!other.is_string()) continue;
      const auto& text = other.get_ref<const std::string&>();
      read_.insert(text.substr(0, text.find('@')));
    }
  }
}

void Claim::authorise(const Caller& caller) const {
  if (caller.role < needs_ && !(or_owner_ && owns(caller, dataset_))) {
    const std::string owning = or_owner_ && !caller.datasets.empty()
                                   ? std::format("; the dataset {:.200?} is none of their own, which are {}",
                                                 dataset_, caller.datasets)
                                   : "";
    fail(Fault::kDenied, "'{}' needs the role {}, and user '{}' has the role {}{}", name_, role_name(needs_),
         caller.user, role_name(caller.role), owning);
  }
  for (const std::string& dataset : read_)
    if (!caller.may_read(dataset)) fail_as_hidden(caller, dataset);
}

void fail_as_hidden(const Caller& caller, const std::string& dataset) {
  fail(Fault::kDenied, "{:.200?} is restricted, or made from what is, and user '{}' is not among the readers",
       dataset, caller.user);
}

}  // namespace corrow
