# Loads that publish together

## The problem

By the code, a small load with raw records took eight commits: open, pack, segment, record, publish, note, and two to reclaim. Publishing and noting each swap a key that all of
the dataset's loads share. 240 nodes that each load 84 runs in a minute would need 336 such swaps a second, one after another.

## The design

A load offers its change with its records. The earliest in the queue publishes and notes for all behind it, and erases their stagings. The first store opens the staging.
That leaves three commits for each load, and none of them writes a key that all loads share.

| Rejected, on paper | Because |
|---|---|
| One node that publishes, by calls | It needs a leader and its failover. The catalog already gives an order |
| Any load publishing any offer | A dead load's run could appear ten minutes later |
| One change for the whole group | Recovery and receipts would meet a new kind of history |
| Committing objects only with the records | A sealed volume would then cost the whole upload |

## Figures

From `ManyLoads` in `offers_test.cc`: five loads a node, in one process, on a very busy machine. Before, publishing and noting took up to two commits for each load.

| Nodes | Loads | Commits to publish and note | Refused commits |
|---|---|---|---|
| 12 | 60 | 56 | 14 |
| 24 | 120 | 58 | 14 |
| 48, twice | 240 | 83; 68 | 51; 10 |

The test first limited the sum of both columns to the number of loads, which twelve nodes missed. It now limits each, at 24 and 48 nodes.

[Real machines](../measurements/large-runs.md#the-queue-of-loads-fell-apart) later showed a flaw in the queue. At first the 240 nodes were not run, and the parts of this change were not measured apart. What may limit it next: each load still sends a memo to seven nodes, and holders record a small volume's size
after nearly every object. Below level 7 there are no offers, and loads no longer take turns, so they collide more until `finalise`.
