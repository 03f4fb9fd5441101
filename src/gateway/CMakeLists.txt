corrow_library(gateway LINKS corrow_worker)
