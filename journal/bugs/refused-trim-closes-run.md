# A refused trim closed the live run

**Found by** a check of the promise that a conflict changes nothing. 0.7.0 has it too. An owner who had passed her quota trimmed her live run. The trim was refused, but the run was closed for good.

**Cause.** The client closes the run and then trims it, and foresaw only the refusal of a trim that leaves no event.

**Fix.** It also asks whether the quota is used up before it closes.

**A second fix.** That missed a trim whose own index would pass the quota. Before the cluster asks an owner with a quota to close the run, it now encodes the rows that would be left, stores nothing, and checks their size. So her client tries the trim first.
The live run's own bytes would have been a poor guess: they hold a footer for each batch, and rows that the trim drops.

**What is left.** Between the two steps, another writer may use up the quota or reprocess the run. Such a conflict now says that the run was closed, as one after several uploads names the runs that were saved.
Closing and trimming in one commit would end that. But the trim would then inherit records from a version that still grows and is compacted, which nothing else does. It was not tried.
Freeing trims from the quota was left, since each stores an index, so they could pass it without bound.

**Cost.** One more call in the trim of a live run. With a quota, its rows are read and encoded twice. **Tests.** Those of trims in tests/ingest/test_quotas.py.
