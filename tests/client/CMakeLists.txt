# The examples link nothing of Corrow's: they show what any Flight client can do.
if(NOT CORROW_CORE_ONLY)
  foreach(example daq_writer search)
    corrow_program(example_${example} SOURCES ${PROJECT_SOURCE_DIR}/examples/cpp/${example}.cc
                   LINKS ArrowFlight::arrow_flight_shared nlohmann_json::nlohmann_json)
  endforeach()
endif()
