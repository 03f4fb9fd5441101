# A cold start preferred the logs of voters that had been declared lost

L1 of the list for 0.8. A test of the catalog saw it once, with no harm done, and left it as a lead.

## How it showed

The lead's lost voters had only seen more elections. Given 30 commits and twelve elections, on 0.7.0:

| After the declaration, a load and a second power cut | Runs | Outcome |
|---|---|---|
| The lost voters still have their seats | 5 | In four the catalog had not started after two minutes. Each try chose the lost logs and a survivor, whose log contradicts them. One came up right |
| All seats have since been replaced | 1 | "Nodes {0, 1, 2} have lost their logs; restore a backup", of a catalog that was whole |

No run lost a commit by itself, but nothing in the design prevented it.

## Cause

After a declaration the survivors use the lost voters' terms and indexes again. So the two kinds of log can't be ranked, and `plan_start` ranked them.

## Options

| Option | Why not |
|---|---|
| A new generation at each declaration | A power cut between the orders leaves one log in the new generation, and all others count as gone |
| Record which logs belong to the new history | If only one node got the order and then died, the others may go on in the old one. Its mark would later disown all their new members |
| Raise the survivors' term, by writing into etcd's log | A lost member whose committed index is higher answers that it matches, without comparing. It could then vote with another history |
| **Record which members were given up** | Chosen. A mark only ever makes two logs count as wiped, which every start must bear anyway |

Each member keeps the ids in its `marks`, and a learner gets the leader's. One report that names an id is enough. If a chosen member has not heard of it, the start counts as a declaration,
so the recovery from the disks runs. A given-up voter that is absent is still waited for, as before: if the mark is stale, it may hold the last commits.

**Left.** Declarations made by 0.7.0 name no members. A lost voter whose etcd never stopped, as behind a partition, is not fenced; only the comparison of databases replaces it.

**Cost.** One optional key in `marks`, and one field in reports and orders.

**Tests.** `tests/catalog/test_lost_voters.py`, and `StartPlan.ADeclarationGivesUpTheLostMembersForGood`.
