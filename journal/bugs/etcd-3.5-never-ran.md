# The manual said that etcd 3.5 works

M11 of the list for 0.8, from reading. No release has run on it: the tests give 3.4.16 another number.

It still can't be tried. conda-forge ends at 3.4.16 and Debian 12 at 3.4.23. So there is no fix and no test, and [the manual](../../docs/catalog.md#moving-to-etcd-35) now says what was never run.
Refusing 3.5 was dropped, since it would stop a cluster that has made the move, which can't be undone.
