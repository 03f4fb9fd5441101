#pragma once

#include <sys/types.h>

#include <cstdint>
#include <initializer_list>

namespace corrow::etcd {

// Shuts down every TCP connection that the child process has accepted on these ports. Throws kInternal if the
// kernel does not let its parent.
void end_accepted_connections(pid_t child, std::initializer_list<uint16_t> ports);

}  // namespace corrow::etcd
