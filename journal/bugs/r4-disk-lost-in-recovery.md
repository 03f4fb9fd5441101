# A disk that was lost during a recovery was recorded as whole

Found by the restore tester. The status said that two more machines could fail, and when they did, records were gone.

**Cause.** Volumes were entered from a listing that was older than the loss, and the node had taken its inventory before the catalog had them.

**Fix.** Every node takes its inventory whenever the restore's record changes, which includes the recovery's end and that of each late survey. A new disk counts as caught up only after that.

**Cost.** One synced read of the catalog and one inventory on each node, twice a second while a recovery shows progress.

**Test.** `Restores.ADiskThatIsLostAfterItWasListedIsRefilled`.
