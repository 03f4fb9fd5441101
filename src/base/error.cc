#include "base/error.h"

namespace corrow {

void fail_formatted(Fault fault, std::string_view format, std::format_args args) {
  throw Error(fault, std::vformat(format, args));
}

Error current_error() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return {Fault::kRetry, "the node is out of memory"};
  } catch (const std::exception& error) {
    return {Fault::kInternal, error.what()};
  }
}

void fail_check(std::string_view claim, std::source_location where) {
  fail(Fault::kInternal, "internal check failed in {}: {}", where.function_name(), claim);
}

}  // namespace corrow
