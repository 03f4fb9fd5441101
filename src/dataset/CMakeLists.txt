corrow_library(dataset LINKS corrow_friends corrow_recovery TEST_LINKS corrow_cluster SHARDS 12)
