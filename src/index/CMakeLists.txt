corrow_library(index PRECOMPILED OFF
               LINKS corrow_base hwy::hwy hwy::hwy_contrib absl::hash absl::inlined_vector utf8_range::utf8_validity)
# At this level the compiler vectorises the codecs' plain loops.
target_compile_options(corrow_index PRIVATE -O3 -fno-math-errno -fno-trapping-math)
target_compile_definitions(index_test PRIVATE CORROW_TESTS_FOLDER="${PROJECT_SOURCE_DIR}/tests")
