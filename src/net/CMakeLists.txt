if(NOT CORROW_CORE_ONLY)
  corrow_library(net LINKS corrow_base gRPC::grpc++ OpenSSL::SSL ArrowFlight::arrow_flight_shared
                 TEST_LINKS corrow_etcd)
endif()
