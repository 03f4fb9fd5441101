corrow_library(repair LINKS corrow_volumes)
