corrow_library(catalog LINKS corrow_base absl::btree protobuf::libprotobuf)
