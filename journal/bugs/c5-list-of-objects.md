# A long list of objects took hours to parse

**Found by** the client tester.

**Showed as** a busy core on every node, long after the client had left.

**Cause.** The depth was bounded by a callback, with which nlohmann's parser scans the parent again after each object. An ordered object also looks for each key among all earlier ones.

**Fix.** Requests are built from the library's SAX events, in linear time, with the depth and the memory counted on the way. An object may have 100,000 keys, since each later use of a key walks it.

**Cost.** That limit.

**Tests.** `tests/unit/net/request_test.cc`; `test_a_long_list_of_objects_is_refused_at_once`.
