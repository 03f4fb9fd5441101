"""Benchmarks, one to a module, and the demo. `./dev bench --help` lists them."""

import os

# Otherwise gRPC reports each connection that a stopping node closes.
os.environ.setdefault("GRPC_VERBOSITY", "ERROR")
