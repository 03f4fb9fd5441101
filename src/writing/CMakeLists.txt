corrow_library(writing LINKS corrow_snapshots)
# At this level the compiler vectorises the digest's plain loops.
set_source_files_properties(digest.cc PROPERTIES COMPILE_OPTIONS "-O3;${without_precompiled}")
