corrow_library(friends LINKS corrow_load corrow_search)
