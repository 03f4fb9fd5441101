# An import asked about every dataset, for each result

**Found by** a tester of the new import.

**How it showed.** With 966 other datasets, five small results took over two minutes.

**Cause.** `find_copy` made one request for each dataset, each of which scanned all heads, and was called for each snapshot of each version.

**Fix.** `datasets` with an `origin` lists its copies in one request. An import of results looks each dataset up once.

**Tests.** `test_an_import_asks_about_no_other_dataset_and_about_its_own_once` in `tests/second_site/test_friends_and_results.py`.
