if(NOT CORROW_CORE_ONLY)
  corrow_library(net LINKS corrow_base gRPC::grpc++ ArrowFlight::arrow_flight_shared)
endif()
