corrow_library(accounts PROTOS accounts.proto LINKS corrow_catalog OpenSSL::Crypto)
