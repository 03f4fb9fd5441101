#pragma once

#include <string>
#include <string_view>

namespace corrow {

// A column's name in UTF-8. Releases up to 0.5.0 stored any bytes, and other ones are taken for Latin-1.
std::string name_in_utf8(std::string_view stored);

}  // namespace corrow
