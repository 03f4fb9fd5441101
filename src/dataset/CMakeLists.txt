corrow_library(dataset LINKS corrow_load corrow_recovery TEST_LINKS corrow_cluster SHARDS 7)
