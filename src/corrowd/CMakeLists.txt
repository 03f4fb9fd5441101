if(NOT CORROW_CORE_ONLY)
  find_package(tomlplusplus CONFIG REQUIRED)
  find_package(prometheus-cpp CONFIG REQUIRED)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  corrow_library(corrowd LINKS corrow_node corrow_net corrow_etcd corrow_relay
                 tomlplusplus::tomlplusplus prometheus-cpp::core
                 WITHOUT freed_memory)
  corrow_program(corrowd SOURCES main.cc freed_memory.cc LINKS PkgConfig::jemalloc corrow_corrowd CLI11::CLI11)
endif()
