corrow_library(worker PROTOS worker.proto LINKS corrow_dataset corrow_cluster corrow_live_time PkgConfig::xxhash)
