if(CORROW_CORE_ONLY)
  corrow_library(net LINKS corrow_base OpenSSL::SSL Arrow::arrow_shared
                 WITHOUT batch_reader flight_call flight_server grpc_threads key_changes)
  # Asio's fences order what its locks order too.
  target_compile_options(corrow_net PUBLIC -Wno-tsan)
else()
  corrow_library(net PROTOS flight.proto LINKS corrow_base gRPC::grpc++ OpenSSL::SSL ArrowFlight::arrow_flight_shared)
endif()
target_sources(net_test PRIVATE ../etcd/process.cc)  # The tests run openssl.
