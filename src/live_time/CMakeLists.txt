corrow_library(live_time LINKS corrow_search)
