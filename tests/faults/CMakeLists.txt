if(NOT CORROW_CORE_ONLY)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  corrow_program(corrowd_with_old_segments SOURCES old_segments.cc $<TARGET_OBJECTS:corrowd>
                 LINKS PkgConfig::jemalloc corrow_corrowd CLI11::CLI11)
endif()
