# Could grouped commits overfill the catalog?

A lead of the list for 0.8, from reading. It is no bug.

etcd counts only a request's outermost puts against its quota, and commits that go together are nested. So they seemed to pass its alarm for ever, and a fix was written: a put in the branch that is never taken.
But its test passed without it. etcd also refuses any request, even one that it takes to need no room, once the database is over the quota. So grouped commits pass the alarm only while there is room, and overshoot by at most the requests in flight.
The fix was dropped, and the test stays: `Members.AFullCatalogRefusesCommitsThatComeTogether`.
