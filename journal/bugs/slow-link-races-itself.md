# On a slow link, appends and fetches raced themselves until they failed

**Found by** a tester of the clients, with the kernel's own shaping. The test of [the slow tunnel](w22-slow-link.md) had given each connection a rate of its own.

**Showed as** "no progress for 60 s" on a link that was full throughout. Ten submits of 10 MB at 10 Mbit/s had sent 337 MB and saved one batch after 270 s. A fetch of 7 MB at 1 Mbit/s failed.

**Cause.** Flight tells of whole batches only, so a try that was moving looked like a silent node. Its copies took the link, and pings that waited behind the data ended its connection.
Later batches took the link from the first, and the node threw them away after waiting 5 s for it.

**Fix.** An append or fetch that lasts over half a second asks Linux how many bytes its connections have carried. For 3.5 s it is raced as before, so a node that is paused, cut off or alone in being slow is left as soon as ever.
If a try still moves then, the link is slow, and the whole live run or fetch learns that (`transfer.py`):

- Moving bytes are progress, up to four times the request's size, so that a request which always fails late still ends.
- Of the copies that move, only the furthest goes on. Copies are sent in small pieces, so that they can be stopped.
- New tries have connections whose pings may take 300 s. A node is left after 4 s without bytes instead.
- Only the earliest request starts tries. Each quick answer lets one more do so.

| Case | Needs | Takes |
|---|---|---|
| Ten submits of 10 MB at 10 Mbit/s | 80 s | 126 s |
| A fetch of 30 MB at 2 Mbit/s | 120 s | 130 s |
| An append of 250 MB at 100 Mbit/s, by proxy | 20 s | 25 s, and 282 MB for 1,143 |

**What failed.** Counting was not enough behind a proxy with buffers of 4 MB, which takes the bytes in bursts. So missed pings from more nodes than may be down also prove a slow link, and a try may then seem still for half of `timeout`.

**Considered.** Never racing a try that moves would keep a client on a node whose own link is slow. One look at the counts could take another batch's burst for this try's, so it takes four.

**Cost.** The first requests on a slow link still waste up to their own size, and a few times that behind deep buffers. After a slow spell or a missed ping, up to 8 batches or 16 requests go with fewer beside them, each on a new connection.
After a slow spell a silent node is left after 4 s, or behind deep buffers 30 s. No format or protocol changes.

**Open.** Other systems than Linux give no counts here, and there was none to try their own on. Loads and searches were [mended later](slow-link-loads-and-searches.md).

**Test.** `tests/client/test_slow_link.py`.
