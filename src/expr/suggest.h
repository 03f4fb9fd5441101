#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace corrow::expr {

// What to add to a message about the unknown `word`: "Did you mean `energy`?" if one of `known` is close,
// else "The `plural` are: ...".
std::string suggest(std::string_view word, const std::vector<std::string>& known, std::string_view plural);

// Whether `byte` is not the first of its UTF-8 character.
inline bool continues_character(char byte) { return (byte & 0xC0) == 0x80; }

// The user's `text` in backticks, shortened if it is long, and always valid UTF-8 if `text` is.
std::string quote(std::string_view text);

}  // namespace corrow::expr
