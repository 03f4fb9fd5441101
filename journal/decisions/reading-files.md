# Reading analysts' files

## Columns that the index can't hold

Real trees have strings and lists of hits. Dropping them with a warning loads at once, but a run is immutable, and a
numeric CSV column with one bad cell would vanish too. So they are refused, and the message holds the `--skip` to
paste. Fixed arrays and records are flattened, which is what lets HiSPARC's tables load as they are.

## CSV types

Arrow's inference reads a 64-bit mask above 2^63 as a float, and its streaming reader fixes the types from the first
block. So cells are read as text and cast, trying int64, uint64, float64 and bool. When a later block needs a wider
type, the load starts again with it; reading every file twice would double the usual case to help the rare one.

Four million events, on eight cores of a machine at load 100 to 130:

| Reader | Seconds | CPU-seconds |
|---|---|---|
| `pyarrow.csv.read_csv`, whole file in memory | 0.7-1.6 | 1.4-2.4 |
| `open_csv` as text, casts on six threads | 2.0-2.3 | 2.2-2.5 |
| The same with `use_threads`, or with 8 MB blocks | 1.9-3.0 | 2.3-3.1 |
| Blocks cut at line ends, each split and cast on a thread (chosen) | 1.5-1.6 | 2.6-2.7 |

Rewriting two CSV files and a search in 126 ways that people save them found one fault to fix: `7.0` in `run` or
`event` came out as a float. `time` keeps refusing a point, which there means seconds. Dates that are not ISO 8601,
thousands separators and rows of units are refused, with the value in the message.

## What a load costs

Files of 0.4 to 1.4 GB were read in at most 363 MB. In `./dev bench files`, every reader but CSV's (0.4 to 0.5) runs
at 0.7 to 1.3 times its library's speed. A whole load reached only 0.18 (Parquet) to 0.7 (TTree) of it, against a
target of 0.5: one upload goes through one gateway, which took 2.3 to 3.2 million events a second on the shared
machine whatever the format. Sending files through several gateways would lift that, but the client would have to
know beforehand that no run spans two files.

## Resuming a fetch

Neither Parquet nor ROOT can be reopened half written. Writing parts and joining them would copy everything again at
the end. Instead the records are also appended to a spool, which needs no index or format: the addresses give each
record's length and checksum, so a second run replays as much of it as matches.

## A CSV result's search

A comment line above the header would break `pandas.read_csv` and spreadsheets, and extra columns would be lost with
an empty result. So it goes in a file beside the CSV.

## CSV blocks without the detour

Once the types are known, Arrow can convert a clean block as it splits it, and only a block that it refuses needs to
go through text. Four million events at load 27 went from 1.6-2.2 s and 3.2-3.9 CPU-seconds to 0.8-1.1 s and 2.2-2.6,
with 16 blocks at once instead of 6. `read_csv` used as much CPU, but took 0.2-0.7 s: a quarter of a second goes to
choosing the types, and the file is read on one thread. Reading into a prepared buffer, to spare a copy, was no faster.

## Pickles in HDF5

PyTables unpickles any attribute that looks pickled as it opens a node, which runs code from the file, and it has no
option against that. During a load its `pickle` is stood in for by one that leaves the bytes alone. A context
variable limits that to the load, so the user's own PyTables is unchanged.

## ROOT on threads

Four fifths of reading an RNTuple was `zlib.decompress`, on one thread. Clusters are now read four at a time, each
through a reader of its own, since uproot does not say that one may be shared. Eight million events went from 1.8-1.9 s
to 0.6-0.9 s. A cluster is held whole, so those with lists, or of over 256 MiB together, still go one by one. A TTree's
baskets go to uproot's own executor.

## A second round of saved forms

Of 182 ways to save two CSV files, a search in TOML and JSON, and a good-run list, one was misread: `flags` written as
`1.0` became a float, which `&` refuses, in a run that can't be deleted. It now follows `run` and `event`. Other columns
keep the float, which may be meant. The typographic minus is accepted, and a row of units is named as one.

Saving tables the way physicists do found more than rewriting did. `numpy.savetxt`'s default was refused, or worse, a
comment of as many words was taken for the header. Aligned columns were refused. pandas' `to_hdf` gave columns called
`values_block_0_0`; their names are pickled, and stay unread, so the load now says how to save the file.

## Parquet's row groups side by side

`iter_batches` shares only one batch's columns among threads, and kept three of eight cores busy. Three row groups are now
read at once, if their columns are plain numbers and they fit in 288 MiB; the footer's sizes can't be trusted for others.
For 8 million events the reader went from 51-59 to 79-114 million a second, which is the library's speed. For 60 million it
went from 37-49 to 55-62, and once 110; why the large file is mostly slower was not found.

Opening a CSV file took 64 ms, much of it in regular expressions over cells without the character that they look for. It now takes
34. Blocks of 4 and 8 MB were no faster than those of 2 (0.24 to 0.28 s for 6 million events, where the library takes 0.20).

## No column is lost without a word

Users' files showed columns that vanished or changed: two ROOT members called `fSec` became one, and HDF5's links, subgroups
and ragged arrays were never listed. The common cause was that each reader listed only what it knew how to read. Now a reader
lists everything, tries one row of each chosen column alone, and hands back the causes of those that fail. They join the
columns of the wrong type in one refusal, so a single `--skip` is enough. A failure part way through a file is laid at a
column's door by reading each alone.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Names of ROOT members | Always the path: stable, but renames the columns of every split class that loaded rightly before. | The path only where the last name is shared, judged over the whole tree so that `--skip` renames nothing. |
| Reading a TTree | `iterate` keys its result by last names. `array` for each step decompresses a large basket once for every step in it. | Each branch is read in whole baskets and cut into steps, four branches at a time. |
| Brackets in a branch's name | Dropping them all made `q[0]` and `q[1]` one name, in a file written with ROOT 6.40. | Dropped only if the leaf is an array. |
| Fixed-width bytes as `raw` | Arrow ends each at its first zero, which cut records short. NumPy drops trailing zeros. | The whole width: padding can be removed later, and lost bytes can't be put back. |
| A table of good runs | Reading its flags would be a guess at which column means good, and which value. | Refused. Flags and counts break the rising order of runs, which a list on shared lines has. |

Writing the files with ROOT, pandas and Polars themselves found more of the kind: pandas' periods loaded as ordinals, a
64-bit mask in CSV became a float if one cell was `nan`, and CSV values without a heading were dropped.

## Decimal seconds

`1700000000.123456789` in a CSV file went through a float64, and two events 100 ns apart got one time.

| Option | |
|---|---|
| The client splits the column in two integers and rewrites `set` | The helpers would be stored, and messages would quote steps that the user never wrote. |
| decimal128 with 18 places | `numpy.savetxt` writes 23 places for 1e-5, and the stored column would lose them. |
| Exact fractions on the server | Two decimal columns multiplied overflow 128 bits, and rounding down turns the text `0.29999999999999999` s into 299,999,999 ns. |
| decimal256 with 38 places on the wire, and a 113-bit float on the server (chosen) | Parquet's decimals and other clients gain too. The error is under 1e-14 ns. Arrow casts ten million cells a second on a core. |

Only the columns that lead to `time` take this way, and one that the decimal can't hold (`1e-300`) is a float as before.
Steps in between, as in `gps = t + 18`, keep their unrounded values, and a float's precision is stated through them.

## h5py in place of PyTables

PyTables was chosen because h5py has no NumPy type for the times in HiSPARC's tables. But it can't open a table with text of
varying length or h5py's ragged arrays, has neither zstd nor LZF, gives zeros for a virtual dataset whose files have moved,
and needed a patch against unpickling. Keeping both, one as a fallback, would give two behaviours to explain. h5py's lower
level reads chosen members of a table in a memory layout that we give it, which covers the times and leaves a skipped member
unread. What is lost: LZO, and big-endian ragged arrays, which h5py 3.16 returns unswapped and which are therefore refused.

## Every row and value, or a refusal

A stray quote loaded 11 rows of 1,000, a mask wrapped after the first block, and a view gave zeros. The cause was shared: the
libraries are lenient by design, and our checks ran on a sample or on a file's name. Each check now runs on every block, and is
stated so that it can't depend on where blocks are cut. Seeded tests cut at random, and for views take HDF5 itself, with a
fill value that no source holds, as the judge.

| Question | Tried or weighed | Chosen |
|---|---|---|
| A quote that spans lines | Refusing all is simple, but spreadsheets write such notes. Counting quotes misses ditto marks, which pair up. | Refused if it never closes, or joins two lines that are each as wide as a row. Only then can a row be lost. |
| Where to cut blocks | Following the quotes from the start is sequential, at 400 MB/s. | Between two full lines, which by that rule are never one row. |
| Finding joined lines | RE2 over each quoted block took the reader from 1.2 to 1.8 CPU-seconds for 3 million rows. | Lines are counted against rows, at 0.9 ms for 4 MB. RE2 runs only if they differ. |
| Rounding | The old rule looked at blocks with no decimal point, so its verdict moved with the cut. | By cell: a whole number that differs from its float. Text is looked at only if a float reaches 2^53. |
| A full row that starts with `#` | Dropping it loses rows labelled `#12`; loading it revives rows that were commented out. | Refused. |
| Gaps in a view | HDF5's own `AND` and `NOTB` of selections crashed Python, in 1.14.6. | Selections become blocks of rows, and a sweep adds up their widths. |
| Chunks that were never written | They may be meant as zeros, but look just like a crash. | Refused. A chunk that is partly written can't be told. |
| All bad columns | Each reader and the server could collect their own, but a user would still meet them in turn. | On a refusal the load reads on without those columns, for up to 256 MiB a pass. |

A wrong guess: that RE2 finds any fixed byte as fast as `memchr`. It does (0.08 ms for 4 MB), except a zero, which takes 9.9 ms.

Of 67 saved forms of one CSV file, none was misread.

Whole loads of 3 million events into five nodes, by the old and new client in turn, on a shared machine at load 90. Medians:

| File | Seconds, before and after | The client's CPU-seconds |
|---|---|---|
| CSV, 6 runs each | 2.70, 2.66 | 1.72, 1.90 |
| CSV with every cell in quotes, 6 runs | 2.56, 2.72 | 1.83, 2.31 |
| HDF5, 3 runs | 2.23, 2.32 | 0.59, 0.58 |

Three earlier runs of the quoted file, before its line count took memory from Arrow's pool, gave 1.62 and 2.20 s.

## Details of 0.5.0, moved from the manual

The format goes by the file's name. Files are read a few megabytes at a time, whatever their size.
Every column of a file is loaded, skipped at your request, or refused by name. The refusal gives the cause for each bad
column of every file, as far as 256 MiB of events show them, and the `--skip` that leaves them out.

| CSV | |
|---|---|
| Text | UTF-8, with or without a byte-order mark. Any line endings. |
| Separator | Comma, semicolon, tab, bar or spaces, as `numpy.savetxt` writes them. |
| Header | Needed. Titles above it, empty rows and empty columns are passed over. A row of units is refused, and so is a second table. |
| Quotes | A cell in quotes may hold line ends. A quote that never closes, or would join two full rows, is refused. |
| Comments | A line that starts with `#` is passed over. One that could also be a row is refused. |
| A column without a heading | `column_3`, if it is the third. The first is taken for pandas' numbering of the rows, and passed over. |
| Letter case | Standard names, and those that `--set` reads, match in any case. A header all in `CAPITALS` or `Title Case` is then lowered throughout. Other names stay as written. |
| Types | The first of int64, uint64, float64 and bool that holds the whole column. What `time` is derived from keeps 38 decimal places until then. A whole number is refused if its column is a float that would round it. `0x...` is uint64. `energy`, `x`, `y` and `z` are float64. In `run`, `event` and `flags`, `7.0` is 7, as is `numpy.savetxt`'s `7.000000000000000000e+00`. |
| Missing values | Empty, `NA`, `N/A` or `null`: NaN in a float column, and refused in an integer one. |
| Decimal commas | Recognised. If every such value looks like `1,234`, the load asks for `--decimal`. Thousands separators are refused. |
