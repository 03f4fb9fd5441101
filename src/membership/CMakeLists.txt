corrow_library(membership PROTOS cluster.proto hold.proto liveness.proto LINKS corrow_catalog)
