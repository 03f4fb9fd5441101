# Late disks that return one at a time can lose a live run's ids and tags

**Open. Found by** the tester of the operator's tools.

**How it shows.** A restore on old images misses a live run's batches and a tag. Nobody writes, and the true disks are mounted one by one. All events come back, but under other ids, and the tag is a doubt. If the disks come together, the ids stay.

**Cause.** `LateRuns::add_batches` commits what the first disks show. Nothing confirms a batch that stands before a gap, so it gets a made-up appender, and the later batches keep that.

**Not tried**, for want of time. Leaving such a batch out until the gap is filled would keep the ids. By itself that would lose its events if the disk never came, so the batch would have to come back once the run is written to or the doubt is agreed to.

**Test.** `TrueDisks.BatchesKeepTheirIdsThoughOneOfThemComesLast`, which is expected to fail.
