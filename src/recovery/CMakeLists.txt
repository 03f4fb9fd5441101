corrow_library(recovery LINKS corrow_live corrow_repair)
