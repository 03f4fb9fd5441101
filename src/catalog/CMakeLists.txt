corrow_library(catalog LINKS corrow_base protobuf::libprotobuf)
