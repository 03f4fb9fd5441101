corrow_library(catalog PROTOS catalog.proto LINKS corrow_base absl::btree)
