# After a restore, nothing goes until an administrator agrees

## The problem

A restored catalog has forgotten the commits after its backup. 0.3.0 then took their files for garbage and deleted them after
the grace period, and the tokens of users who had been removed worked again. Only the manual said so.

## Noticing a restore

| Option | |
|---|---|
| The restore command writes a mark | On separate machines there is no such command, only a copied file. Nodes could also use the catalog before the mark is there. |
| The generation in a member's `marks` | Only voters have it, and it starts again from 0 if every disk is new. |
| etcd's cluster id, stored in the catalog | Chosen. A restore always makes a new id, and the backup carries the old one. Each node compares them before it does anything else. |

A backup from 0.3.0 has no stored id. There the generation decides. So a cluster that was restored under 0.3.0 asks for one review
when it is upgraded, which is fair: its removed users may still be back.

## Two agreements

The detector's token is needed within minutes. The files are the only copy of the lost events, and should stay for as long as
there is hope of reading them. One agreement would make the administrator give up the second to get the first.

Nobody knows which users were removed, so all of the backup's are refused. Nodes could each keep a list of removals on disk. That
would not cover a node that was away, so the review would be needed anyway; it was not built.

The files are agreed node by node, because a node that is away can't be seen. The code that the review prints is a hash of the
restore's id and the nodes shown. It leaves out the sizes, which move while the detector writes.

The sweeper does the counting, on the passes that it makes anyway. Listing a disk on request would take minutes at full size.

## Kin

- A node that joined after the backup refused to start, and advised emptying its disk. It now enrols and waits for the review.
- A node without a quorum went on deleting released segments, which the backup may still name. It now syncs first.
- The load that a backup shows as unfinished is reclaimed, though it may have been published later. Its files count as spare, and stay.
- New writes needed no change. Volume ids are random, a volume's only writer is the process that made it, and snapshot ids carry
  a random secret. A test now checks that the old files stay the same to the byte.

Left open: `declare-lost` beside a disk that was put back can also lose commits. That is three failures, and nothing notices it.
