if(NOT CORROW_CORE_ONLY)
  corrow_program(fill_catalog SOURCES fill_catalog.cc LINKS corrow_corrowd CLI11::CLI11)
endif()
