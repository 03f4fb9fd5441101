# The C++ example resumed without its friends

A lead of the list for 0.8, from reading the code. `examples/cpp/search.cc` kept a batch's snapshot and cursor, but not its `friends`.
No answer was wrong: a node refuses a cursor whose friends name no snapshots. So the example failed when its gateway did. It now keeps all three.

The test is `test_the_search_resumes_with_the_same_friends`.
