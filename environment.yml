name: corrow
channels:
  - conda-forge
dependencies:
  # Toolchain
  - gxx=16.2.0
  - sysroot_linux-64=2.34
  - cmake=4.4.4
  - ninja=1.13.2
  - ccache=4.14
  - pkg-config=0.29.2
  - patchelf=0.17.2  # rewrites the RPATH of the relocatable bundle
  - clang-tools=22.1.0
  - clang=22.1.0  # clang-tidy needs its built-in headers (stddef.h)
  # RPC and Arrow: these are built against each other, so move them together
  - libabseil=20260107.1
  - libprotobuf=6.33.5
  - libgrpc=1.78.1
  - libarrow=23.0.1=*_cpu
  - libparquet=23.0.1
  - libarrow-flight=23.0.1
  - pyarrow=23.0.1
  # Catalog
  - etcd=3.4.16
  # Libraries
  - asio=1.36.0
  - openssl=3
  - isa-l=2.32.1
  - jemalloc=5.3.0
  - libhwy=1.4.0
  - xxhash=0.8.3
  - cli11=2.7.2
  - spdlog=1.17.0
  - tomlplusplus=3.3.0
  - nlohmann_json=3.12.0
  - prometheus-cpp=1.3.0
  # C++ tests
  - gtest=1.17.0
  # Python client and its extras
  - python=3.11
  - numpy
  - cryptography
  - tomli-w
  - tqdm
  - uproot=5.7.2
  - hist=2.9.1
  - h5py
  - hdf5plugin
  - fsspec
  - aiohttp
  - pytables  # Writes test files, and is the benchmark's peer.
  - pandas
  - matplotlib-base
  # Packaging, tests and linters
  - pip
  - setuptools
  - pytest=9.1.1
  - pytest-xdist
  - pytest-timeout
  - ruff=0.16.9
  - mypy=2.3.0
  # Peers, for cross-checks and benchmarks
  - python-duckdb=1.5
  - polars=1.44
