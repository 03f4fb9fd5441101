corrow_test(simulation_test SOURCES machines.cc model.cc client.cc simulation_test.cc LINKS corrow_node SHARDS 4)
