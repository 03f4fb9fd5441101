# A detector that can be entered at any second

## The problem

The full-size test needs 95 billion events made on 450 one-core machines that can't share a file, and then a way to
tell whether an answer about all of them is right. One random stream for the whole history gives neither: run 20,000
would need the 19,999 before it.

## Options

| | Any run alone | Truth without the background | Pairs and vetoes across run edges |
|---|---|---|---|
| One stream | no | no | yes |
| A stream for each run | yes | no | no: a muon's daughters would be cut off at the edge |
| A stream for each process in each second | yes | yes | yes |

The last was built; the others were rejected on paper. A second's events come from its own streams, and from those of
the few seconds before for daughters: one for neutrons, six for Li-9. SplitMix64 costs nothing to seed, which is what
makes a dozen streams a second affordable. The muons that make Li-9 are a process of their own, so the truth needs no
other muons but those in the two seconds before a planted pair.

It had a use that was not planned. Since seconds, not runs, key the streams, `--run-seconds` changes no event, and
the benchmarks' audit regenerates any ten minutes of a three-year history by asking for 100-second runs.

Event numbers count through a run, which needs the background. So the truth names pairs by their two times.

On one core of a lightly loaded AMD EPYC: 12 million events a second as an Arrow stream, 4 million into Parquet, and
the truth of 2,400 runs (9.6 billion events) in 1.4 s.

## Columns

A real index would carry a muon's direction, since the main veto is a cylinder around the track. Three columns that
are zero in 99.6% of rows are there on purpose: an index that stores them naively pays 12 bytes an entry. The
module and the 64-bit mask that two examples need are optional, so that the standard columns stay the ones that the
size target speaks of.

## Where it is kind

Neutrons per muon are Poisson. Real muons give few neutrons or very many, and the many pair up with each other: by a
rough estimate, ten times as many pairs for the vetoes to reject. `--shower` and `--dirt` are the ways to make it
harder. The standard search finds about 4,400 pairs in 100 million entries before vetoes and volume cuts, and about
80 after.
