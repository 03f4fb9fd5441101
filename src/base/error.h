#pragma once

#include <format>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>

namespace corrow {

// What the caller should do about a failure. The numbers cross the network.
enum class Fault {
  kInternal = 0,  // A bug.
  kInput = 1,     // The request is wrong; the message gives the place, the cause and the fix.
  kConflict = 2,  // The request contradicts what is saved.
  kRetry = 3,     // Nothing is wrong with the request: ask again, perhaps another node.
  kDenied = 4,    // The credential is wrong or may not do this.
  kMissing = 5,   // One node lacks an object, or its copy is damaged. Clients see kRetry.
};

// The one exception type that Corrow throws.
class Error : public std::runtime_error {
 public:
  Error(Fault fault, const std::string& message) : std::runtime_error(message), fault_(fault) {}
  Fault fault() const { return fault_; }

 private:
  Fault fault_;
};

// Out of line, because std::format adds seconds to the compilation of each file that calls it.
[[noreturn]] void fail_formatted(Fault fault, std::string_view format, std::format_args args);

template <class... Args>
[[noreturn]] void fail(Fault fault, std::format_string<Args...> format, Args&&... args) {
  fail_formatted(fault, format.get(), std::make_format_args(args...));
}

// The exception being handled, as an Error. Call only inside a catch block.
Error current_error();

[[noreturn]] void fail_check(std::string_view claim, std::source_location where);

// An assertion that stays on. Throws kInternal, so that a broken invariant is never an answer.
inline void check(bool holds, std::string_view claim,
                  std::source_location where = std::source_location::current()) {
  if (!holds) [[unlikely]]
    fail_check(claim, where);
}

}  // namespace corrow
