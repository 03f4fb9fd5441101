corrow_library(dataset PROTOS dataset.proto LINKS corrow_cluster corrow_expr corrow_index hwy::hwy_contrib PkgConfig::xxhash)
# At this level the compiler vectorises the digest's plain loops.
set_source_files_properties(digest.cc PROPERTIES COMPILE_OPTIONS -O3)
