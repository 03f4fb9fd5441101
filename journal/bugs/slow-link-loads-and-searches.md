# On a slow link, a load or search failed while its bytes moved

**Found by** the tester of the clients, and left open by the fix for [appends and fetches](slow-link-races-itself.md).

**How it showed.** "No progress for 60 s" on a full link: for a load of 6 MB of small records at 60 kB/s, for one record of 8 MB at 100 kB/s, and for a search with 2 MB of rows at 25 kB/s.

**Cause.** Flight tells of whole batches only, so a batch that was crossing looked like a silent node. Pings waited behind it, and ended its connection.

**Fix.** A load or search that has had no message for half a second counts its nodes' bytes, as appends do (`_WatchedRace` in `gateways.py`). Nothing changes until a try has moved at four looks without a message. Then:

- Moving bytes are progress. They stop counting once three such tries have failed, so a request that always fails late ends.
- New tries have connections whose pings may take 300 s. Such a try has missed its ping if no byte at all crosses for the usual time. A node that runs but is stuck still answers pings, so it is not left and tried again for ever.
- Once three nodes have crawled, or all, no copy starts while a try moves. That is forgotten at the next progress, so one or two slow nodes are left as before.

Linux counts by connection, which other calls share. So a message for any other call from that node takes back what was counted, and a stuck call beside busy threads ends on time.

| Case | Needs | Takes |
|---|---|---|
| A search with 2 MB at 25 kB/s | 80 s | 85 to 158 s |
| A search with 4 MB at 60 kB/s, `timeout` 20 | 67 s | 69 s |
| A load of 6 MB at 60 kB/s | 100 s | 202 s |
| One record of 16 MB at 500 kB/s, `timeout` 20 | 32 s | 79 s |
| One record of 8 MB at 100 kB/s | 80 s | 321 to 353 s |

**What failed.** With only the timeout put off, six of seven cases had not ended after 200 s. At first the last message of a cancelled upload counted as another call's, and took back the bytes of its successor.

**Considered.** The appends' own class starts a copy of a lone slow try, and leaves a node after 4 s without data. A load would then start again from its first row whenever it was slow to read a file. And a search's first heartbeat would end each slow spell.

**Cost.** An upload can't be stopped inside a record, so one huge record may cross four times. A stuck call can outlast its timeout until another call's slow message from the same node has arrived. No format or protocol changes.

**Open.** A slow message is not seen while other calls get answers from the same node, at under 4 kB/s, or outside Linux. Nor are bytes that a tunnel has taken and not yet passed on; that and the 4 kB/s have no test. The first needs to know which socket is whose, and pyarrow does not tell.

**Test.** `tests/client/test_slow_messages.py`, on a false clock. The load in `test_slow_link.py`, on a real cluster, is no longer expected to fail.

## Beside other calls

M9 of the list for 0.8. Any answer to another thread took back all that was counted, so a thread that polled made a slow load fail.

Whose socket it is need not be known. Each call now notes the size of its whole messages, twice over for their framing. Only what those don't explain counts as moving.

A balance over the whole try was turned down: the doubling would leave a debt after another call's large message, and fail two slow searches that now share a link.

**Left.** Other calls that take over half of the bytes. Under 4 kB/s a message can't be told from pings, and bytes in a tunnel can't be seen. There was no macOS or Windows to try.

**Test.** `test_a_load_outlasts_its_timeout_beside_other_calls_to_its_node`, and its like on the false clock.
