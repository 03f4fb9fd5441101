#pragma once

#include "corrowd/config.h"

namespace corrow {

// Applies one entry of the configuration's [settings]. Throws kInput for an unknown name or a bad value.
void apply_setting(Config& config, std::string_view name, std::optional<double> value);

}  // namespace corrow
