# A client's connection never changed its TLS key

**Found** in [assumptions.md](assumptions.md), by reading.

**Cause.** gRPC has no way to update a key, and AES-GCM allows about 390 GB under one.

**Fix.** After five minutes the node tells a client to make its next calls on a new connection. Calls under way go on.

**Left open.** A single call of over 390 GB on one connection still has one key. gRPC hides its TLS session, and ending such a load would make it start over for ever.

**Cost.** A handshake every five minutes.

**Test.** `FlightServer.AClientMustReconnectNowAndThenButItsCallsGoOn`.
