# After a restore to new addresses, nodes knew only one voter

**Found by** the fixer of writes, in `tests/formats` on a busy machine. It came from the [two witnesses](c2-rot-decides-commits.md).

**Showed as** "this node's nodes.toml lists only one of the catalog's voters", for good.

**Cause.** A restored catalog put the backup's addresses in the node's directory. The node then recognised no voter but itself and forgot the others, so it could never read the newer addresses.

**Fix.** While any seat is unknown, a node keeps the voters that it knew. It costs a few tries of former voters.

**Test.** `Members.StayInUseWhileTheDirectoryHasOldAddressesForThem`.
