# A row for each third event

In a burst one pair can see a million events, and a batch of pairs a thousand times that. A page must end long before, and a cursor had only a prompt and a delayed event.

| Option | |
|---|---|
| Keep a pair's rows on one page | 150 MB for one pair in a burst of 10 s, and some limit beyond which the search is refused before it meets `max_rows`. |
| A third number in the cursor | Changes the call between nodes, the ledger and the client's parts, for one rare sort of search. |
| Split the cursor's second number | Chosen. The delayed event is counted from its prompt in 32 bits, and the third events passed in the other 32. The order of cursors stays. |

A resumed page finds the passed events again and skips them, without reading their columns. The search for pairs knows nothing of this: `ThirdEvents` stops taking its
pairs once the page is full, and then sets the page's end back.

`where` gains `NAME_count > 0`. That one rewrite turns off every path that counts pairs unformed, gives the cut flow its step, and makes live time treat the third event
as an efficiency. The coarse pass may still drop a pair, but never counts one. A near `around` either member becomes one look over both windows, so that
its events come in order and once. Sweeps share nothing between such searches.
