# A watch kept the reach of an old `include`

**Found by** the list for 0.9.0, B43. A newly published veto looked 10 s ahead, and the watch still gave pairs after 1 ms.

**Cause.** The reach was worked out once, but each look read includes, tables and lists again.

**Fix.** The watch holds its search as a result does, with all content, beside the reach. Only friends' names stay open.

**Cost.** A changed file needs a new watch.

**Tests.** `test_a_watch_keeps_the_files_that_it_began_with`.
