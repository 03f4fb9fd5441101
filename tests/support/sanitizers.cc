// Linked into every test program. The sanitizers can't see into prebuilt libraries, and these are the places
// where that misleads them.

#include <spdlog/spdlog.h>

// NOLINTBEGIN(bugprone-reserved-identifier)

// Prebuilt protobuf grows repeated fields without the annotations that its headers make.
// The rest saves a quarter of the time: simulated nodes start thousands of threads, and each would touch
// 11 MiB of stand-in stack frames.
extern "C" const char* __asan_default_options() {
  return "detect_container_overflow=0:max_uar_stack_size_log=16:allocator_release_to_os_interval_ms=-1";
}

// libstdc++ counts the references to an exception, and to its text, itself. Only their freeing is passed
// over.
extern "C" const char* __tsan_default_suppressions() {
  return "race:std::__exception_ptr::exception_ptr::_M_release\n"
         "race:__gxx_exception_cleanup\n"
         "race:std::runtime_error::~runtime_error\n";
}

// NOLINTEND(bugprone-reserved-identifier)

namespace {

// spdlog makes its logger on first use, behind a guard inside the library. So that happens before any thread
// starts.
const auto kLogger = spdlog::default_logger();

}  // namespace
