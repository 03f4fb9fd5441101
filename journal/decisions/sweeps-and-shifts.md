# Sweeps, shifts and live time by interval

## The problem

Half of all traffic is sweeps, sent one search at a time: 50 veto radii with live time took 38 s. Accidentals took a call for each
shifted window, 80 s for 200. A search whose `where` uses `dt` found nothing off time. Live time came only by run.

All figures here are from `./dev bench sweeps --entries 1e8` on seven nodes, with the machine overloaded four times or more. So the
nodes' CPU time is given, which moves less than the wait.

## What a shifted veto means

| Option | Verdict |
|---|---|
| Measure each window from the member that it names | Rejected. Daya Bay vetoes only on the delayed event. On time that also removes the prompts that follow a muon; off time they would stay. In the test's data they are over half of all prompts. |
| Refuse windows from one member to the other | Rejected: the on-time selection would need editing. |
| Imagine the on-time pair twice, once at each member's time | Chosen. Each member then has the history that it would have on time, and the probes of live time are tried the same way. |

A near gets one place only. Two would square the chance of a tag such as "has a muon before it", and leave its columns without
one meaning. So `mu_count == 0` is not the same as a veto under shifts, though its exposure is still that of the cut as applied.

## How shifted pairs are found

A search for each shift would scan the events 1,000 times. Instead the pairs of the whole span are found once, within the sphere that
`where` implies, and each is then given its shifts. Rows go by prompt, delayed event and shift, so the old cursor still serves: a page
ends only between two pairs of events.

Shortlists know nothing of shifts. Each veto gets two bounds in the events' own times, one that sees no more and one that sees no
less. The first drops pairs from the list, and the second says which are in doubt. Sweeps later used the same two bounds.

One span fails for shifts of hours, where a single prompt's window exceeds a chunk. So gaps of over 10 s part the span into stretches,
and a prompt is an anchor once for each. The 10 s is reasoned, not measured. Such searches get no shortlist.

I expected the engine to be the cost. It was the text: reading 1,000 times with units took 1.2 ms on each node, which made a warm search
2.3 times the off-time one, against 1.1 for `from`, `step` and `count`. The gateway now sends the nodes that short form.

The exposure is exact for vetoes of the whole detector. The live time before a moment is linear between two edges, so all the shifts
that fall there are summed at once. Drawing a shift for each probe would have been simpler, but would have given an error bar to
what had none. 1,000 shifts of a year pass 64 bits of nanoseconds, and Arrow's sums wrap in silence, so these figures are floats.

## A wrong answer on the way

A probe counted as live even if its delayed event fell in a gap, so an off-time search gained its `dt` before each gap: 0.3% for a
window of 2 to 4 s and runs of 1,000 s. A test of the example analysis had that error in its expected value.

## How a sweep shares its work

A warm search costs about 10 ms over all nodes, mostly fixed costs. So planning each variant in full, on each node, would miss five times
that before any pair was tested.

| Option | Verdict |
|---|---|
| A plan for each variant, over one wide shortlist | Rejected on paper, for that reason. |
| The envelope's own widening, given each limit's range | It needs the very same terms, so not `energy * 1.01`, and it renames classes. |
| One plan for a hull of the cuts, and for each variant only the conjuncts that the hull does not imply | Chosen. It rests on the proofs that shortlists use, so a failed proof costs time and never an answer. |

Searches of another form, or with windows that lie apart, make another family: their hull could cost more than all of them. Families
share a pass, and a page ends where the slowest of them stops.

Tests that imply each other form a ladder, and a pair finds its rung by bisection. A veto that varies is run once in its widest form,
and its matches climb a ladder of their own. So do the matches of probes. With millions of pairs, running seven tests on each took
601 ms for 100 distances; working out the distance once, and bisecting the limits, takes 343 ms. That is 7.6 times the search with the
middle value, which has 0.4 of the pairs.

A sweep that followed a single search was first taken for its next step, and got twice their distance as a margin. With millions of
pairs that list was too large to keep, and every warm sweep read the bands: 83 times one. Sweeps and single searches still use each
other's lists, but no longer widen by each other.

| 100 variants against one, CPU | First | Warm |
|---|---|---|
| Distances, with vetoes | 0.8 | 2.4 |
| 50 veto radii, live time | 1.0 | 1.7 |
| Energy scales, through `define` | 1.5 | 13 |

The energy scales miss. Each is read in full, and its limits are bracketed, on every node: 0.17 ms a variant. A first guess for the
brackets' bisection took a quarter off; the rest of the profile is flat. It is a fixed 45 ms of waiting, whatever the data.

Not shared: live times that differ in a veto of the whole detector. Their sets of dead time differ, so by estimate sharing the probes
would gain only a factor of three.

## Live time by interval

Runs are cut at the intervals' edges into cells, and each row adds up neighbouring cells, so overlapping alerts cost nothing twice. One
scan of the vetoing events serves all the cells in a step. The least number of probes for a cell falls from 64 as cells grow many,
which keeps the cost at 1.0 to 1.1 times one call.

## Details of 0.5.0, moved from the manual

| Searches that differ in | Cost |
|---|---|
| The numbers in `prompt`, `delayed`, `where`, `window` and `vetoes`, or in the quantities and plain classes that those use | They share one search. Pair windows must overlap or touch. |
| For live time: the window or `where` of a veto by distance; cuts on energy or `distance` | They share their probes. |
| Anything else, such as the form of a cut, the scope, a table, a near or a class with `with`; or any search with `pick = "all"` | Each is searched on its own, in the same pass. |

With a near or a histogram, a change to `define` or `classes` counts as anything else. An error names its search, as in `sweep[3]`, counting from 0.

Where shifted windows overlap, a pair comes once for each shift, the least first. Shifts that leave no gap of over 10 s cost
about as much as one search of their whole span.

In a burst, a near without `where` does not visit each event around each pair. That holds for its count, its sums of the
event's own values, and its first, last or closest by distance. Anything else costs a step for each event in each window.
