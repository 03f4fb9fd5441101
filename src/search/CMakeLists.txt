corrow_library(search FOLDERS spec exact outputs sweep coarse WITHOUT coarse_pass SHARDS 22 SERIAL PRECOMPILED plain
               LINKS corrow_index corrow_expr hwy::hwy hwy::hwy_contrib absl::inlined_vector absl::strings
                     absl::hash absl::function_ref PkgConfig::xxhash
               TEST_LINKS corrow_live_time)
target_compile_definitions(search_test PRIVATE CORROW_TESTS_FOLDER="${PROJECT_SOURCE_DIR}/tests")
corrow_test(coarse_pass_test SOURCES ${PROJECT_SOURCE_DIR}/tests/unit/search/coarse_pass_test.cc
            LINKS corrow_live_time SHARDS 10 SERIAL)
