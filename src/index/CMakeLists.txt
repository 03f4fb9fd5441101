corrow_library(index LINKS corrow_base)
# At this level the compiler vectorises the codecs' plain loops.
target_compile_options(corrow_index PRIVATE -O3)
