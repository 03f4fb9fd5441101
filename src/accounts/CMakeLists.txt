corrow_library(accounts PROTOS accounts.proto LINKS corrow_membership OpenSSL::Crypto)
