#pragma once

#include <nlohmann/json.hpp>

namespace corrow {

// Keeps keys in the order that the user wrote them, which names columns and cut-flow steps.
using Json = nlohmann::ordered_json;

}  // namespace corrow
