add_library(event_loop MODULE event_loop.cc)
target_compile_options(event_loop PRIVATE -O3 -fno-math-errno)
set_target_properties(event_loop PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_dependencies(programs event_loop)

if(NOT CORROW_CORE_ONLY)
  corrow_program(fill_catalog SOURCES fill_catalog.cc LINKS corrow_corrowd CLI11::CLI11)
endif()
