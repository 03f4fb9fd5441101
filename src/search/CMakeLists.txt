corrow_library(search LINKS corrow_index corrow_expr hwy::hwy)
target_compile_definitions(search_test PRIVATE CORROW_TESTS_FOLDER="${PROJECT_SOURCE_DIR}/tests")
