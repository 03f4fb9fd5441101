corrow_library(node LINKS corrow_gateway corrow_accounts)
