corrow_library(dataset PROTOS dataset.proto LINKS corrow_cluster corrow_expr corrow_index hwy::hwy_contrib PkgConfig::xxhash)
