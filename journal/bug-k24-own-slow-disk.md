# A node read its own disk however slow it was

**Found by** its developers, as a known limit. A fetch through a holder with a slow disk waited for that disk, though other nodes had the records.

**Cause.** A local read runs on the caller's thread, so nothing can hedge it.

**Fix.** While the disk's queue has a stalled read, or its latest reads were slow, the node calls itself as it would any other holder. The read is then hedged, and later ones go elsewhere. A false alarm on a busy machine costs one local call, and not a read over the network.

**Not fixed.** The read that first meets a stall still waits. Searches read their own segments directly, and rely on the gateway's hedging. With twelve nodes and three slow disks, a coded write still needs one of them: that is beyond the two that are promised, and copies would take twice the room.

**Cost.** One more look-up for each volume of a read.

**Tests.** `SeveralDisks.ReadsGoRoundTheNodesOwnOneOnceItLags`.
