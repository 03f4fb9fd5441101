corrow_library(load PROTOS offer.proto LINKS corrow_writing corrow_expr)
