# Sources are compiled several at a time, as units.py chooses. Any edit may change its choice.
file(GLOB_RECURSE watched src/*.cc src/*.h tests/unit/*.cc tests/*.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${watched} cmake/units.py)
execute_process(COMMAND ${CMAKE_PREFIX_PATH}/bin/python ${PROJECT_SOURCE_DIR}/cmake/units.py OUTPUT_VARIABLE units
                COMMAND_ERROR_IS_FATAL ANY)
foreach(entry ${units})
  string(REGEX MATCH "(.*)=(.*)" entry ${entry})
  set_property(GLOBAL PROPERTY unit_of_${CMAKE_MATCH_1} ${CMAKE_MATCH_2})
endforeach()

# CMake leaves out a source that has options of its own.
function(join_in_units target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ON UNITY_BUILD_MODE GROUP UNITY_BUILD_RELOCATABLE ON)
  target_compile_options(${target} PRIVATE -Wno-subobject-linkage)  # GCC takes a unit's sources for headers.
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    get_property(unit GLOBAL PROPERTY unit_of_${source})
    if(DEFINED unit)
      set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${unit})
    endif()
  endforeach()
endfunction()
