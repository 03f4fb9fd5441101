corrow_library(cluster PROTOS cluster.proto LINKS corrow_catalog corrow_store)
