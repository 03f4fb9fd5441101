corrow_library(index PRECOMPILED OFF
               LINKS corrow_base hwy::hwy hwy::hwy_contrib absl::hash absl::inlined_vector utf8_range::utf8_validity)
# At this level the compiler vectorises the codecs' plain loops.
target_compile_options(corrow_index PRIVATE -O3 -fno-math-errno -fno-trapping-math)
# tests/faults/old_segments.cc takes its place in a program.
set_source_files_properties(segment_writer.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_compile_definitions(index_test PRIVATE CORROW_TESTS_FOLDER="${PROJECT_SOURCE_DIR}/tests")
