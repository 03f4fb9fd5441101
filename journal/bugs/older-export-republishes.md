# An older export brought back an unpublished version

**Found by** a tester of the new import.

**How it showed.** The second site unpublished a name's last version. An older export was then taken, with a version that the first site had since unpublished.

**Cause.** A name goes with its last version, and so did the sequence of its last import.

**Fix.** A published name that has no sequence is held to those of all its earlier imports from that origin.

**Tests.** `test_an_older_export_brings_back_no_unpublished_version` in `tests/second_site/test_unfinished.py`.
