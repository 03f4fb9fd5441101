# A restart lost the disks that were retiring

**Found by** the tester of the operator's tools. Three machines were each retiring a disk when the power failed. Afterwards records were unreadable, and the old disks had left the status, which is the runbook's sign to pull them.

**Cause.** Only the running process knew of a disk that was no longer listed.

**Fix.** The node notes its disks in the file `data/disks`, and a start opens those too, after the listed ones. One that is not mounted yet shows as `absent` until the cluster has nothing to repair. An empty disk in such a folder is left alone. The member's record in the catalog also names the disks, but a restore may lose that. The file names its own folder, so that a copy of a local cluster doesn't open the original's disks.

**Cost.** A new file, which 0.5.0 ignores.

**Tests.** `SeveralDisks.OneThatIsRetiringStillServesAfterARestartEvenIfMountedLate`. `OneThatIsTakenAwayWhileTheNodeIsStopped...` guards the other side.
