# A commit is guarded by its user's rights

**The problem.** A call's rights were checked at its start and before its answer. Its commits came in between, and `Catalog::transact` tries for 10 s. So an `untag` could land after `remove_user` had returned ([the bug](../bugs/commit-under-old-rights.md)). Loads asked `gone()` before they committed, which narrowed the gap and did not close it.

## Options

All but the last were weighed on paper only.

| Option | Why not |
|---|---|
| Wait 10 s longer in `Users::spread` | A commit that the network holds has no bound, and every change of rights beside a dead node would take 20 s |
| Pass the caller to each transaction, and guard on the keys of the token, the grant and each restriction | About thirty transactions must remember it, and so must each new one. A friend is hidden by the restrictions of all its sources, so the keys are not known beforehand |
| Check the rights inside the transaction, on its view | The check takes views of its own, and a view may not be taken while one is held |
| **One fence for all rights, and a mandate on the call's thread** | Chosen |

## The design

`Session::run` puts a `Mandate` on the thread for every operation, so no operation can forget it. Each change of rights rewrites the record `rights/changed`. Under a mandate, `transact` adds that record to the guards, and checks the rights after it has made the proposal. The check sees a view no older than the guard, so if the commit lands, the rights are those that were checked.

The check is skipped if the body writes nothing. So a try that had landed before the change still ends as a success, and a denial means that nothing landed.

Two kinds of commit are not the caller's own. A note of what is committed, and the withdrawal of an offer, run as the node's own work. A load that another load publishes is covered by the revision of its offer: one from before the fence is dropped, and its own load offers it again, under its own mandate.

**Cost.** One more guard, and one more look-up of the token, in each commit. A change of rights makes the commits under way try once more. An account's expiry is no commit, so it is checked at each try, by the node's clock. A node of 0.9.0 neither raises the fence nor obeys it.
