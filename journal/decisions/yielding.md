# Pages that can't end on time

## The problem

A page has no result before its first batch of events is done. With a `near` of an hour, or sixteen nested classes,
that batch takes seconds to minutes. The scheduler assumed units of 3 ms, so two such searches held every thread of a
lane. Another user's scan waited 5 to 19 s, and a node grew to 4 GB.

Reading the gateway showed more. A call was hedged at 4 s, so three nodes did the same page. It timed out at 15 s, so
a longer page could never finish. A hedge that came back with nothing done also cancelled the call that was at work.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Make every loop resumable | The cursor would have to carry the state of nested scans. |
| Wait on the lane's own thread, and give the lanes more threads | A thread of the short lane would keep its high priority. If it lowers that, it can't raise it again. |
| Throw the page away, and start it again in the long lane | It wastes every page that is a little late, and the long lane still needs turns. |
| Always resume waiting pages before starting new ones | That bounds memory without a count, but a user's other scans starve behind one page. |
| The thread leaves its pool, and a stand-in queues for it | Chosen. The stand-in is an ordinary unit, so fair shares and floods needed no new rule. |

The first turn is 60 ms of processor time, which already marked a search as long. By the wall clock, a slow disk or a
busy machine would make small pages long. Later turns are 10 ms. Between turns the check is one read of the clock.

## The budget

A waiting page holds its memory, so it needs a place. Counting bytes would have meant an allocator for each page. The
engine bounds one page, so a count is enough. With one limit for all, a heavy search would take the places of its
user's other searches, and two heavy users those of everybody. So there are three steps: extra runners go first, then
a user's further calls, and last a user's only call.

A page with no place is dropped, which wastes 60 ms. Refusing at once would fail a burst of searches whose pages are
only a little late, so the call waits in order for 10 s first.

The gateway now asks each old call for its processor time once a second. It hedges after 4 s without any, and gives up
after 15 s. A worker refuses a page at ten minutes, before the call's timeout, with an error that nobody retries.

## Numbers

Five nodes of 2 cores on one machine, which had a load of 60 to 85 on 32 cores. 30 runs of 1,000 s. One run each.

| Beside another user's scan | The scan alone | Its slowest | A node's memory | Cancelling |
|---|---|---|---|---|
| Both heavy searches, with scan chunks of fixed size | 0.63 s | 1.36 s | 1,510 MiB more | 0.13 s |
| The same, with chunks that shrink as they nest | 0.86 s | 1.78 s | 698 MiB more | 0.18 s |
| Ten searches of nested classes, from one user | 0.40 s | 1.32 s | 1,860 MiB in all | 0.22 s |

Of the ten, eight were refused with the budget's message after 30 to 44 s (the client's timeout was 15 s), and two
went on. Turns alone did not bound memory: the size of one page matters as much as the number of pages.
