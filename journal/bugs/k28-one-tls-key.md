# A client's connection never changed its TLS key

**Found** in [assumptions.md](assumptions.md), by reading.

**Cause.** gRPC has no way to update a key, and AES-GCM allows about 390 GB under one.

**Fix.** After five minutes the node tells a client to make its next calls on a new connection. Calls under way go on.

That left a single call of over 390 GB. gRPC hides its TLS session, but passes it to `SSL_write`, so the node defines that function itself. Every 16 GiB it changes its key there and asks the client to do the same.
TLS 1.2 has no such message, so that connection is ended after 320 GiB.

**Cost.** A handshake every five minutes, and two counters read for each record. It relies on gRPC linking OpenSSL as a shared library, which the test would show.

**Tests.** `FlightServer.AConnectionChangesBothItsKeysOrEnds`, `AnUploadGoesOnThroughManyChangesOfKey` and `AClientMustReconnectNowAndThenButItsCallsGoOn`.
