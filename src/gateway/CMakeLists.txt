corrow_library(gateway PROTOS branch.proto LINKS corrow_worker)
