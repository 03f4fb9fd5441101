corrow_library(recovery PROTOS memo.proto LINKS corrow_accounts corrow_live corrow_removal corrow_repair)
