# Precompiled headers that the compiler cache never sees. Their bytes differ in each checkout, so with CMake's own
# no two would share an object. Here the cache reads the header's text, and GCC finds NAME.h.gch on the include path.
set(gch_folder ${PROJECT_BINARY_DIR}/precompiled)
file(MAKE_DIRECTORY ${gch_folder})

function(precompile name)
  set(header cmake/precompiled/${name}.h)
  add_library(precompiled_${name} OBJECT ${header})
  set_source_files_properties(${header} PROPERTIES LANGUAGE CXX COMPILE_OPTIONS -xc++-header)
  set_target_properties(precompiled_${name} PROPERTIES CXX_COMPILER_LAUNCHER "" EXPORT_COMPILE_COMMANDS OFF)
  target_link_libraries(precompiled_${name} PRIVATE ${ARGN})
  file(CREATE_LINK ../CMakeFiles/precompiled_${name}.dir/${header}.o ${gch_folder}/${name}.h.gch SYMBOLIC)
  add_custom_target(${name}_gch)  # Objects wait for this kind of target, and not for a library.
  add_dependencies(${name}_gch precompiled_${name})
endfunction()

precompile(plain nlohmann_json::nlohmann_json)
precompile(protobuf nlohmann_json::nlohmann_json spdlog::spdlog protobuf::libprotobuf)
precompile(tests nlohmann_json::nlohmann_json spdlog::spdlog protobuf::libprotobuf GTest::gmock)

function(use_precompiled target name)
  get_target_property(links precompiled_${name} LINK_LIBRARIES)
  target_link_libraries(${target} PRIVATE ${links})
  target_include_directories(${target} PRIVATE ${gch_folder} ${PROJECT_SOURCE_DIR}/cmake/precompiled)
  target_compile_options(${target} PRIVATE "SHELL:-include ${name}.h" -Winvalid-pch)
  add_dependencies(${target} ${name}_gch)
endfunction()

# For a source that is optimised in another way than the headers were. GCC then finds their text first.
set(without_precompiled -iquote${PROJECT_SOURCE_DIR}/cmake/precompiled)
