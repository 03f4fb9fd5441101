corrow_library(gateway PROTOS gateway.proto
               LINKS corrow_dataset corrow_cluster corrow_search OpenSSL::Crypto PkgConfig::xxhash)
