corrow_library(membership PROTOS cluster.proto liveness.proto LINKS corrow_catalog)
