corrow_library(index LINKS corrow_base)
