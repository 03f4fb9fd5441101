# A recovery sat idle for up to a minute after a node had hung

**Found by** a developer, as an unexplained pause.

**How it showed.** A recovery waited for an absent node, and another was paused for 12 s. With all nodes back, writes waited 47 s more.

**Cause.** Between its tries a recovery leaves the disks alone for four times as long as it took to list them. That time included the wait for the paused node.

**Fix.** It is the time of the median node that answered.

**Test.** `Restores.TheWaitForASilentNodeDoesNotCountAsListing` checks that time. The pause itself was timed by hand, since a test of it would depend on the clock.
