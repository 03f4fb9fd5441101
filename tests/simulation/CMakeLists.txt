corrow_test(simulation_test SOURCES machines.cc model.cc client.cc simulation_test.cc LINKS corrow_node SHARDS 12 CORES 3)
corrow_test(vigil_test SOURCES vigil_test.cc LINKS corrow_membership)
corrow_test(drawn_restores_test SOURCES drawn_restores_test.cc drawn_reviews_test.cc LINKS corrow_dataset corrow_cluster SHARDS 4 CORES 2)
corrow_test(drawn_removals_test SOURCES drawn_removals_test.cc LINKS corrow_dataset corrow_cluster SHARDS 3 CORES 2)
