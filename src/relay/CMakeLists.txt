corrow_library(relay PROTOS relay.proto LINKS corrow_catalog)
