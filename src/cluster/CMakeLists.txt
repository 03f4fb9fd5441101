corrow_library(cluster LINKS corrow_repair SHARDS 8 CORES 3)
