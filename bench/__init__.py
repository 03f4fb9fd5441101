"""Benchmarks, one to a module, and the demo. `./dev bench --help` lists them."""
