corrow_library(snapshots PROTOS dataset.proto LINKS corrow_accounts corrow_volumes corrow_index hwy::hwy_contrib PkgConfig::xxhash)
