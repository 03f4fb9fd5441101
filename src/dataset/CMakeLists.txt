corrow_library(dataset LINKS corrow_publishing corrow_recovery TEST_LINKS corrow_cluster SHARDS 12 CORES 2)
