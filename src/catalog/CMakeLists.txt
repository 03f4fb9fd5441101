corrow_library(catalog PROTOS catalog.proto keys.proto LINKS corrow_base absl::btree)
