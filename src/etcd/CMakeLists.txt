if(CORROW_CORE_ONLY)
  return()
endif()
corrow_library(etcd PROTOS etcd.proto etcd_disk.proto etcd_supervisor.proto SHARDS 3 CORES 2 LINKS corrow_membership
               gRPC::grpc++ OpenSSL::Crypto)
protobuf_generate(TARGET corrow_etcd LANGUAGE grpc GENERATE_EXTENSIONS .grpc.pb.h .grpc.pb.cc
                  PLUGIN protoc-gen-grpc=$<TARGET_FILE:gRPC::grpc_cpp_plugin>
                  PROTOS ${PROJECT_SOURCE_DIR}/proto/etcd.proto IMPORT_DIRS ${PROJECT_SOURCE_DIR}/proto
                  PROTOC_OUT_DIR ${PROJECT_BINARY_DIR}/generated)
