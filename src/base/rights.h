#pragma once

#include "base/api.h"

// Who may do what. A pattern is a dataset's name, in which `*` stands for any text.
namespace corrow {

// Throws kInput.
void check_dataset_pattern(const std::string& pattern);

bool owns(const Caller& caller, const std::string& dataset);

// Throws kDenied unless the caller has the role that the operation `needs`, or owning the request's dataset
// will do instead.
void authorise(const Caller& caller, std::string_view operation, Role needs, bool or_owner,
               const Json& request);

}  // namespace corrow
