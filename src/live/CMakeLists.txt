corrow_library(live LINKS corrow_writing corrow_expr)
# tests/faults/old_segments.cc takes its place in a program.
set_source_files_properties(conversion.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
