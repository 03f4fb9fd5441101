# Letting a search name its columns

## The problem

In the first run at full size, a standard search returned 66,000 pairs of 184 bytes over two hops, which took 0.1 s of
its 0.27. An off-time search returned up to 300 MB ([scale.md](../measurements/scale.md#7-left-over-from-the-first-run-at-full-size)).
An analysis often wants a few of those columns.

## Options

| Option | Outcome |
|---|---|
| Compress the rows | Built too, and on by default: a pair takes about 55 bytes. [client-speed.md](client-speed.md) has its cost. The nodes still read every column. |
| A key `columns` in the search | Chosen. The columns left out are neither read nor sent. As part of the search it is saved with a result, which therefore still reproduces. Without it the result is as in 0.1.0. |

At 95 billion entries, through four gateways, the standard search took 89 to 250 ms with all columns, 61 to 131 ms with
the two addresses, and 41 to 60 ms as a count ([scale.md](../measurements/scale.md#9-the-link-to-the-client)).

## What went wrong

The client had assumed that a result is whole.

- Fetch and compare worked on whichever member's columns they found, so they would have passed over the other in
  silence. They now name the columns that they need.
- `read_result` raised `KeyError` for a ROOT file with a near's column but not its count, or the reverse.

The [checker](checking.md) has since named the columns in a quarter of its searches.
