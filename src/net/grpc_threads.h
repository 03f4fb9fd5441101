#pragma once

namespace corrow {

// Makes gRPC size its thread pools for `cores`. Call before anything uses gRPC.
void size_grpc_for(unsigned cores);

}  // namespace corrow
