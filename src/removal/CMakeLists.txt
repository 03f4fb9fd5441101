corrow_library(removal LINKS corrow_writing)
