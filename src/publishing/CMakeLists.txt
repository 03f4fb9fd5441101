corrow_library(publishing LINKS corrow_friends)
