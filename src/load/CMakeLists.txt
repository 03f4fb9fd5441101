corrow_library(load LINKS corrow_writing corrow_expr)
