#include "net/grpc_threads.h"

#include <grpc/support/cpu.h>

namespace {

unsigned grpc_cores = 1;

}  // namespace

// gRPC has no setting for its threads, and counts the machine's cores whatever the affinity. This definition
// takes the place of the library's.
extern "C" unsigned gpr_cpu_num_cores() { return grpc_cores; }

void corrow::size_grpc_for(unsigned cores) { grpc_cores = cores; }
