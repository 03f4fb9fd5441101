# A slow backup ended every node that it tried

Not in any release.

**Problem.** CI failed 32 tests with "no leader", etcd's ports refusing, and "node 1 is not running". It kept no logs.

**Wrong guesses.** The compilers beside the clusters, memory, stalled syncs, ports and process ids. They rested on a misreading: the report showed only the last 15% of the run, which had 9 of the failures.
The names told more. Each of the 22 listed either took a backup, or followed such a test on one shared cluster.

**Cause.** To save a packet, a download's last message had begun to go with the call's status. The server took any note with the key `done` for the last, but a backup says `"done": false` until its check has ended.
If that took over 250 ms, another write followed the last one, and gRPC aborted the process. The client then tried the next node. Slow cores were enough, and so was one paused voter.

**Fix.** The server reads the value, and writes nothing after a last message.

**Test.** `test_a_backup_that_waits_for_a_silent_voter_ends_no_node` failed with CI's message, and two of its nodes had aborted.

**Why it was not seen, and cost so much.** A client's retry hides one crash, and each later test on a dead shared cluster waited 60 s. Now [a crash fails its test](../../tests/crashes.py) on the fixtures' clusters, the node is started again,
and any failure quotes the logs.
