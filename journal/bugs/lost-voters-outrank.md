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
| Record which members were given up | The first fix. See below |
| **Record where the history forked** | Chosen |

**The first fix was incomplete.** It named the members that the survivors' log listed. I had seen that others could have joined in the lost commits, and judged that to need too many faults. The fix's tester did it with one old disk:
on eight nodes the catalog silently went back to the given-up history, and an acknowledged user was gone. 0.7.0 does the same.

Now each member that is started by a declaration, or later, keeps the term and index at which the furthest log ended. A log that has got beyond that without the mark belongs to the other history, whoever's it is, and counts as wiped.
That also covers a survivor's true disk, which names no lost member. A lost voter's log that ends at the fork is still used.

A fork counts only once a marked log has got beyond it, which takes an election. So orders that reached only one node do no harm, and the next start erases the mark. No second write is needed to confirm it, so there is no moment
at which a commit is acknowledged and the fork does not count.

**The second fix had a flaw too.** It took the highest fork for the latest, and its tester declared one pair lost and then the other, with the shared voter on an old disk. No counter survives that, so a fork is numbered as a restore's generation is:
above all that is known, and no lower than the median clock. It also kept only the last fork, so a log that the first declaration had given up could vote again after a second. All are now kept.

**And a third** (V8), found by a test of going back to 0.7.0. That release drops the forks, and its own declarations have none. A stale log with the fork of an earlier declaration then disowned all the current ones, and the status asked for a restore.
Their reports look just like those of voters that 0.7.0 had declared before the fork. So a fork now names the declaration that it follows, and an unknown one without a fork is ranked as 0.7.0 ranks it.

**Left, from reading.** Declarations made by 0.7.0 have no fork. A lost voter whose etcd never stopped [is now fenced](lost-voters-not-fenced.md).
If a lone member that got the order is cut off, and then follows the old history without a restart, the next cold start would disown the others and ask for a restore.

**Cost.** One optional key in `marks`, and one field in reports and orders.

**Tests.** `tests/catalog/test_lost_voters.py`, and `StartPlan.ADeclarationThatTookEffect...`.
