# A node read its own disk however slow it was

**Found by** its developers, as a known limit. A fetch through a holder with a slow disk waited for that disk, though other nodes had the records.

**Cause.** A local read runs on the caller's thread, so nothing can hedge it.

**Fix.** While the disk's queue has a stalled read, or its latest reads were slow, the node calls itself as it would any other holder. The read is then hedged, and later ones go elsewhere. A false alarm on a busy machine costs one local call, and not a read over the network.

That left the read that first meets a stall, and every read of a disk that hangs as a file is opened, which its queue does not see. Since 0.6.1 a node always calls itself for raw records.
While its disk seems sound, such a call is late only after 1 s, so that a busy machine does not turn to the network.

**Left as designed.** Searches read their own segments directly, and the gateway hedges them. With twelve nodes and three slow disks, a coded write takes the least slow of them.
That is beyond the two that are promised. Copies would go round it, but survive one loss fewer just when three disks are sick, and take twice the room after any three hiccups.

**Cost.** One more look-up for each volume of a read. In a small fetch, the records on the gateway's own disks pass through another thread and are copied once more.

**Tests.** `SeveralDisks.ReadsGoRoundTheNodesOwnOneOnceItLags` and `TheFirstReadToMeetAStallOfTheNodesOwnOneGoesRoundIt`.
