# Keeping stored format 1 open

## The problem

An observatory keeps its data for decades, so every release must open what the first stored. Tests that write and
read with the same code can't notice a format that drifts. Only bytes from an earlier release can.

## Options

| Option | Outcome |
|---|---|
| One file for each decoder | Small, but it misses what ties them together: the catalog's keys, the digests in snapshot ids, the seal in addresses. Not built. |
| The whole `data/` of a stopped cluster | etcd's folder names its members' ports, and reserves 128 MB on each voter. The test would need those ports free, and the private keys. Not built. |
| Each node's objects, and a backup of the catalog | Chosen. The test makes new keys and ports, takes over the cluster's id, and restores. 471 kB packed, and about 10 s. |

The price is that etcd's own log is not in the fixture. Corrow reads that log at a cold start, so a new major version
of etcd needs a test of its own.

The expected rows are the tables that were sent, kept in the fixture. Generating them again would tie the test to
NumPy's random numbers, and reading them back would bless a bug in the writer.

## What went wrong

- The first fixture had segments of 9,000 rows, to get a second block of 8,192. But a tenth of the rows go to the high
  band, which would leave the low band one block. It has 10,000.
- A healthy fetch never reads parity, or block checksums. So one test deletes three data fragments of every coded pack,
  and another waits for each node to scrub its disk.

## Format 2

Release 0.2.0 stores three new things: the [core skim](core-skim.md) in an annex, a slot's former holder, and one pack
for all the tiny records of a segment. Release 0.1.0 reads such segments, so no version number inside a file changed.
But a later release could still drop any of the three, and the first fixture would not notice. So there is a second,
of 511 kB, and the first stays as it was. The same tests run on both.

A former holder exists only while an object is stranded, so the fixture has to catch a cluster in that state. Its maker
stops one holder of a segment, deletes the two other copies, and waits until an heir has taken the slot. The test starts
all nodes, and must find that segment's rows.

That fixture was made before two keys of the same release: `write_off/last` with a volume's written-off objects, and the
`removed/` key of a user. A fixture is never made again, so they are in a small one of their own, `removals-2.tar.xz`, which the
server and client of 0.2.0 (commit 40d2155) wrote.

The tests also hold that the core serves no search in format 1, where the answer must be right without it.

## Format 5

`format-5.tar.xz` was made before 0.6.0 put tags and revoked keys in its memos, and has no retired node. `memos-5.tar.xz`, which the server of 0.6.0 (commit 6653b54) wrote, has those.
Its backup is older than a tag, whose note is erased, so that only a memo can bring the tag back.

## Format 6

`format-6.tar.xz` has two more datasets, for what the old content would not have stored: skims with a burst, skims keyed by module, a silence in the presences, and a pack whose contents are spread.
A right answer does not show that a skim was read, so the test also asks `explain` and a counter. No fetch reads a pack's contents, so a test erases that run's segment, and reprocesses from the pack's label.

`owners-6.tar.xz` has the catalog's new records. It is opened with its backup and without, since only the second reads them from the notes. For a copy of late batches, its maker restores on old images and brings the true disks back.
Those then have to retire, which first seemed to hang: it waits for the grace period.

`event_hz`, `Version.copied` and a change's `time` are in the fixtures, but their tests would not notice if those were misread. The first only shares out bursts of millions of rows, the second matters only when
further late disks turn up, and a test of the third would depend on the machine's date.

Both were written by the server and client of `9a86685f`.
