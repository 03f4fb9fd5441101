cmake_minimum_required(VERSION 3.30)
project(corrow VERSION 0.10.0 LANGUAGES CXX)

option(CORROW_CORE_ONLY "Leave out everything that links gRPC, whose threads ThreadSanitizer can't see into" OFF)

set(CMAKE_MESSAGE_LOG_LEVEL WARNING)
set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
# Fused multiply-add would make nodes with different processors disagree at the edge of a cut.
add_compile_options(-ffp-contract=off -Wall -Wextra -Wno-missing-field-initializers)
add_compile_options($<$<STREQUAL:${CMAKE_SYSTEM_PROCESSOR},x86_64>:-mpopcnt>)
# GCC collects no garbage below 1 GiB, which saves a quarter of its time.
add_compile_options(--param=ggc-min-heapsize=1048576)
add_compile_options("SHELL:-isystem ${CMAKE_PREFIX_PATH}/include")
# conda-forge's libstdc++ is configured for an older C library, and would time waits by the wall clock.
add_compile_definitions(_GLIBCXX_USE_PTHREAD_COND_CLOCKWAIT=1 _GLIBCXX_USE_PTHREAD_MUTEX_CLOCKLOCK=1)

find_package(PkgConfig REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(Protobuf CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Arrow CONFIG REQUIRED)
find_package(hwy CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
if(NOT CORROW_CORE_ONLY)
  find_package(gRPC CONFIG REQUIRED)
  find_package(ArrowFlight CONFIG REQUIRED)
  find_package(Parquet CONFIG REQUIRED)
  find_package(CLI11 CONFIG REQUIRED)
endif()

enable_testing()
include(cmake/precompiled.cmake)
include(cmake/units.cmake)
include(cmake/targets.cmake)

# `./dev run` needs only the programs, and the sanitized builds only the tests.
add_custom_target(programs)
add_custom_target(test_programs)
configure_file(cmake/corrow.in bin/corrow @ONLY)

file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt bench/CMakeLists.txt)
foreach(part ${parts})
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
