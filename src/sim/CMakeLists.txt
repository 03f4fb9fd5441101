corrow_library(sim LINKS corrow_base)
