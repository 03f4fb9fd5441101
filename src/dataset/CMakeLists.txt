corrow_library(dataset PROTOS dataset.proto LINKS corrow_catalog corrow_index PkgConfig::xxhash)
