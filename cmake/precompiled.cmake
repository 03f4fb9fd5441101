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
endfunction()

precompile(plain nlohmann_json::nlohmann_json)
precompile(protobuf nlohmann_json::nlohmann_json spdlog::spdlog protobuf::libprotobuf)
precompile(tests nlohmann_json::nlohmann_json spdlog::spdlog protobuf::libprotobuf GTest::gmock)

# A file whose COMPILE_OPTIONS are set afterwards does without, as it must: the header was compiled with others.
function(use_precompiled target name)
  get_target_property(links precompiled_${name} LINK_LIBRARIES)
  target_link_libraries(${target} PRIVATE ${links})
  target_include_directories(${target} PRIVATE ${PROJECT_BINARY_DIR}/precompiled ${PROJECT_SOURCE_DIR}/cmake/precompiled)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  set_source_files_properties(${sources} PROPERTIES COMPILE_OPTIONS "-include;${name}.h;-Winvalid-pch"
                              OBJECT_DEPENDS ${PROJECT_BINARY_DIR}/CMakeFiles/precompiled_${name}.dir/cmake/precompiled/${name}.h.o)
endfunction()
