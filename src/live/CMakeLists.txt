corrow_library(live LINKS corrow_writing corrow_expr)
