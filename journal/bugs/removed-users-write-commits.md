# A removed user's write was still committed

**Found by** the core tester.

**Showed as** a trim or a reprocessing that was acknowledged seconds after `remove_user` had returned.

**Cause.** The token was checked only for each message.

**Fix.** For an action or an upload, a denied token counts as a client that has gone, which a load asks just before it commits. The caller is told that it was denied. It costs a hash for each such question.

A commit that is already on its way still lands.

**Test.** `FlightServer.AWriteWhoseUserIsRemovedLearnsOfItAtOnce`.
