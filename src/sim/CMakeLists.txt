corrow_library(sim SERIAL PRECOMPILED plain LINKS corrow_base)
if(NOT CORROW_CORE_ONLY)
  file(GLOB program CONFIGURE_DEPENDS program/*.cc)
  corrow_program(corrow-sim SOURCES ${program} LINKS corrow_sim corrow_net Parquet::parquet_shared CLI11::CLI11)
  # GCC takes the allocator of an inlined std::generator for a mismatch.
  target_compile_options(corrow-sim PRIVATE -Wno-mismatched-new-delete)
endif()
