corrow_library(store LINKS corrow_base)
