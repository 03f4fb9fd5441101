# Two processes as one node

## The problem

An operator replaces a machine that seems dead, with the same node id. If it was only cut off or hung, the old process comes back.
Nothing stopped it. `tests/unit/cluster/fencing_test.cc` on the code of 0.3.0 showed:

| The old process | Seen |
|---|---|
| Overwrote the heartbeat, so that the node flapped between up and down | 12 times in 3 s |
| Acknowledged writes, which were committed as copies on a disk that never got them | In the first run |
| Found its own files whole, and cleared its successor's missing objects: 3 degraded volumes became 0 | 2 of 40 runs on one core; none of 11 on many |

The third is what reading had predicted. It is rare in the test because it needs a repair to start while the successor's heartbeat stands. The
second had not been predicted. It needs no stale name or connection, since a node's writes to itself never leave the process.

## Choices

| For | Chosen | Rejected, on paper |
|---|---|---|
| Edits | One precondition on the process's `Catalog`, so that every transaction depends on the member record | A check in each edit of storage. The next edit would forget it |
| The heartbeat | The same guard on the write of the key | Syncing before each beat: a quorum read for each, and a pause between the check and the write |
| Writes | The answer names the incarnation | The request names it. That changes a fixed header, and would stop writes during a rolling upgrade |
| Ending | Exit with 2, which systemd does not restart | Exit with 1. The two would oust each other for ever |

A volume's creation already depended on its nodes' member records, and a starting node seals its volumes. So the only incarnation whose answer can
count is the one that the creation saw.

## What the fence made worse

With "the latest start wins", a replaced machine that boots again would stop its successor for good, though the node's name no longer leads to it. So a
starting node first asks three others whether a serving process answers at its address. It can't ask by itself, since a machine's own name often leads to itself.
An identity on the disk was rejected: a disk that turns up again must be allowed back.

The check is a courtesy, and safety rests on the fence. While the successor is down, or no node answers, the old machine takes the node back. It then holds
the data that the catalog says, but nobody reaches it until the successor starts again. The catalog member of a machine that is refused also runs for a moment, and may cost the
successor its seat until that rejoins.
