# A node that was cut off served a removed user

**Found by** the tester of known bugs (K26).

**Showed as** raw records fetched ten seconds after `remove_user` had returned.

**Cause.** A node trusted its copy of the accounts for five minutes, and the removal ignored who had missed it.

**Fix.** The trust is a lease of 10 s. Unless every node confirms a removal, it returns only once that has run out.

**Cost.** After 10 s without the catalog, a node refuses all but `admin` retryably, even for old snapshots. A removal takes 10 s while any node in the list is away.
Each node asks for the revision every 2.5 s.

**Test.** `Accounts.ARemovalReturnsOnlyOnceANodeThatIsCutOffRefusesTheUser`.
