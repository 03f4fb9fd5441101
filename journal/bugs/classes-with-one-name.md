# Three names were each defined twice

`corrow::Directory`, `corrow::Role` and `corrow::dataset::Turn` each had two definitions, in headers that no source included together. The linker keeps one copy of an inline function or template, such as a destructor or `std::vector<Role>`'s, so one class could have run the other's. No failure was traced to it.

They are now `TileDirectory`, `EventRole` and `QueuePlace`. `test_no_two_headers_define_one_name` reads the headers under `src`. One scan of the sources and tests found no further class. Inline functions were not checked.
