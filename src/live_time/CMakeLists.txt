corrow_library(live_time PRECOMPILED plain LINKS corrow_search)
