corrow_library(store PRECOMPILED plain LINKS corrow_base)
