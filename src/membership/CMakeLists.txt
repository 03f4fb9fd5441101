corrow_library(membership PROTOS cluster.proto LINKS corrow_catalog)
