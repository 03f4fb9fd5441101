corrow_library(gateway PROTOS branch.proto SHARDS 3 CORES 2 LINKS corrow_worker)
