#pragma once

#include <cstdlib>
#include <iostream>

namespace corrow {

// Ends a program that has used gRPC. An ordinary exit tears OpenSSL down while gRPC's threads may still be
// using it, and then crashes now and again.
[[noreturn]] inline void exit_without_teardown(int status) {
  std::quick_exit(std::cout.flush() || status != 0 ? status : EXIT_FAILURE);
}

}  // namespace corrow
