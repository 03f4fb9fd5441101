# Sinks: what a search does with its pairs

## The interface

`Output` was one class for two jobs: what a request makes, shared by all threads, and what one page does with its pairs. So a histogram ran a second `Output` with mutable members, a third for groups, and sweeps had a method of their own.
Now the pipeline knows only a `Sink`, which belongs to one page: `add`, `add_sets` for a sweep, and `finish`. An `Output` makes sinks and writes the report. Live time, censuses and `explain` use no pairs, and run their own pages.

## Figures

The nodes' CPU on 20 million entries, by drafts of `experiments/gateway/small_costs.py`. Five nodes and the client shared two cores, at loads of 60 to 300, so the same run moved by up to a factor of two.
"Before" is the new pipeline with the old sinks, not 0.8.0. These were asked more than once, and checked only by the tests.

| | Before | After | Target |
|---|---|---|---|
| A count with one cut, for scale | | 1.9 to 4.1 ns an entry | |
| A histogram of one column, 200 even bins | 22 ns, on the way to the new join; 12 after it | 4.6 to 6.0 | 3 |
| With 100 logarithmic bins; `per` | 39; 53 | 15; 17 | |
| With a weight | 56 | 41 to 52 | |
| A row of 15 columns | | 0.95 to 1.35 us, and 0.25 in the client | 0.3 |
| A row of two columns | | 0.13 to 0.35 us | |
| A cut flow | | 0.9 to 14 counts; the median of ten 6 | 2 |
| Live time on modules | 250 ns an entry | 52 to 90, or 26 to 60 counts | 5 |
| A sweep of 1,000 thresholds, windows or vetoes | | 5 to 22 counts | 30 |
| A sweep of 1,000 energy scales | | 27 to 110 counts | 30 |

## Histograms

A histogram of all events took them 131,072 at a time. That spans blocks, so the column was gathered, and each pass over it left the processor's cache. Events that look at no others now go a block at a time, and the block is lent.

The first kernel held each value against its nearest edge, by one gather for even bins and seven for uneven ones. Gathers are slow on this processor: 1.8 and 10 ns a value.
Now only a vector with a value close to an edge gathers, and uneven bins first compare with up to 15 edges at once. What is left is reading the column, and a counter that the next value often wants too. Exact sums of weights are 15 ns each, and were left.

All groups of a page, and all searches of a sweep, share one array of counts. Each group had its own list of pairs, found through a tree.

## Cut flows

A cut flow forms no pair for its first step, and costs 0.9 to 1.5 times a count without `where` and vetoes. That count is what is dear. The skims of pairs keep only pairs that are close, or in one module, so it must read a long list or all rows.
On ten standard searches of balloon it read 0.25 to 20 million entries for the prompts, where the whole search read 0.06 to 0.6 million in nine of them. Running the later steps as a second plan would so gain nothing. Only a skim without a reach could.

## Live time

The modules detector has six parts, five vetoes and 190 muons a second. Each part was a search of its own, so the vetoes' events were scanned 30 times, and the alarm scanned 14 times more.

| Change | Its share of the profile before |
|---|---|
| The searches of one page share a scan of the same events | A third, in reading and testing |
| Dead time is summed without listing the live time, where there are no shifts or probes | 8% |
| Intervals are joined without a branch, and the long list is copied in bulk around the short ones | 24% |
| A census scans each cut once for the whole detector and its parts, and all cuts take the same rows in turn | A sixth |

They were timed together. **Five counts are out of reach where a veto's events are common.** Exact dead time needs each of them, and the alarm each member, while a count reads a skim of 2% of the rows. One pass over one column is already two counts here, where a count is mostly fixed costs.

`src/live_time` has about 4,800 lines, against a target of 3,500. Nothing in it served only the old engines. Getting there means giving up a feature: bounds over `dt`, gates on time, the alarm or exposure under shifts.

## Sweeps

A sweep's cost is its planning, on each node: 25 us a search, or 200 where `define` varies and the whole search is read again. A third of the former was listing each search's columns, which is now one walk over the parts that they share.
Scales that vary gave the common plan an `or` of 1,000 tests, and now give it one limit. Neither gain showed above the noise. At full size a node's share of a count is 8 ms, so such sweeps cost 3 and 25 counts beside their pairs.

## Rows

Of a row's time the gateway has over half. Zstandard takes 18%, packing for the gateway and unpacking there 17%, copies 10%, and the kernel 26%. Nothing was changed.

| Not built | Would gain, by the profile |
|---|---|
| The segments' tiles in place of the old packing | An eighth. Both would be kept until 0.8.0 is gone |
| Nodes compress the client's batches, and the gateway only passes them on | About half, and most of the gateway's share. Small replies must still be merged, so it is a second path |

## Clients

On tiny segments, in the client's CPU ms:

| | Plain Flight | Python | The command, with its start |
|---|---|---|---|
| A count | 0.9 | 1.8 | 180 |
| A few rows; a cut flow | 1.5; | 2.3; 1.7 | 210; 260 |
| A histogram of 50 bins | 1.2 | 2.2 | 280 |
| A million bins, as a table | 6, unparsed | 484, now 144 | |

The worst gap was the large table, which made a Python tuple for each bin. What is left of it is mostly JSON. The command's time is importing Arrow and starting Python.
