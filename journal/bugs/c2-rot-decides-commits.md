# One flipped bit in one member decided commits

**Found by** the tester of known bugs (K5).

**Showed as** a stale `latest`, and an acknowledged load that only one member had.

**Cause.** Each member evaluates a commit's guards on its own database, and the checksum did not cover `mod_revision`. A node took one member's word for a commit,
for the revision, and for its watch.

**Fix.** Two witnesses. The watch passes on a revision only when two members send the same. `revision()` and each page of a listing are confirmed by a second member.
A transaction returns only once the watch has shown its own changes, which costs no further call. If two disagree, both are passed over.
A node starts afresh if the revision goes back, or if new witnesses both deny the last revision that it applied.

| Option | |
|---|---|
| Put the revision under the checksum | It is unknown until the commit, and etcd would not check it |
| A counter in every commit | It shows a shifted history, but not one commit lost and another gained |

Two witnesses proved [too few](two-voters-err-alike.md).

**Cost.** Twice the watches, and a second round trip for each `latest`. A node must reach two members. A second witness that is 50 ms late three times in a row is passed over.

**Tests.** `tests/catalog/test_rot.py`; `Catalog.ACommitThatOnlyItsReplicaReportsIsMadeAgain`.
