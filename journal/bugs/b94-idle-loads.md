# One owner's idle uploads stopped all loads

**Found by** the list for 0.9.0, B94.

**Cause.** A node has one place for each 768 MiB of `load_bytes`, which on 4 GB is one. A load kept its place while it waited for its client, and places went to whoever asked first.

**Fix.** Users take turns (`load/places.cc`). Once a load has waited a second, the user with the most places gives one up. That load stores its buffered rows, unless they are under 4 MiB, and asks again at its next batch.
It is done by the load's own thread, so it works while the client is silent. A user has at most as many loads on a node as there are places, as before.

| Option | |
|---|---|
| A limit on an upload's silence | A trickle evades it, and it ends sound uploads that wait for a slow file |
| A share of the places for each user | One place can't be shared |
| Refusing the load that is in the way | Its whole upload is lost, so busy users would shut out those on slow links |
| Taking turns | Chosen. Nothing is lost |

A tester then kept a new load out beside eight trickling ones, since it gave up before its turn. Every other turn now goes to a new load.

**Cost.** Seventeen users together can still fill a node of one place. Two users who contend for a place may get a short segment at each turn. Up to 16 loads without a place keep about 12 MiB each.

**Test.** tests/unit/dataset/places_test.cc.
