corrow_library(search FOLDERS spec pipeline outputs sweep SHARDS 22 SERIAL PRECOMPILED plain
               LINKS corrow_index corrow_expr hwy::hwy hwy::hwy_contrib absl::inlined_vector absl::strings
                     absl::hash absl::function_ref PkgConfig::xxhash
               TEST_LINKS corrow_live_time)
target_compile_definitions(search_test PRIVATE CORROW_TESTS_FOLDER="${PROJECT_SOURCE_DIR}/tests")
