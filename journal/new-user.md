# Following the manual as a new user

## The method

A fresh clone, as a user without root: `./dev demo`, the README, the tutorial, and the steps of operations.md on eight
loopback nodes from the bundle. The client was also installed without extras on Python 3.13 with Arrow 19, the oldest
that it declares. Every caveat in the manual was read as a possible fault, and tried. Search files, run lists and CSV
files were tried in about 220 forms in which people save them.

## What it found

| Mistake, or default | What happened | Now |
|---|---|---|
| Restoring another cluster's backup | It was accepted, and the nodes deleted every object as unknown to the catalog | Refused, by the command and by the node |
| `corrow up` on a folder from `corrow init` | By the code, it would start empty nodes under the real ones' keys. Not tried | Refused |
| Loading an HDF5 file | PyTables unpickled its attributes, and the manual only warned | Never unpickled |
| `runs="12"` with a good-run list | Searched runs 1 and 2 | Run 12 |
| `#N/A` in a run list; a key twice in JSON | Taken for a comment; the last one won | Refused |
| An unquoted TOML time | Lost its nanoseconds | Refused if it has a fraction |
| `times` in seconds | 0 pairs, and no word | A warning. Small integers are valid nanoseconds |
| `multiprocessing.Pool` after connecting | The workers aborted in gRPC, and the pool hung | An error that names `spawn` |
| `corrow up cluster` in a checkout | The keys were one `git add` from being committed | The folder ignores them |
| A rolling restart, metrics, a leaked administrator's token | Each needed hand-made scripts or edits | `corrow wait`, and two options of `corrow init` |

No form of a CSV or search file was misread silently.

## Left as it is

One load with times in the year 2200 raises the watermark for good, and so blocks live runs in that dataset.
Refusing future times would make answers depend on a wall clock, and refuse simulated data. Lowering the watermark
would break the rule that it never goes back. It is listed among the known gaps.

## Again, for 0.2.0

The same, with the runbook on nodes from the bundle, and an upgrade from 0.1.0. By then the load in the year 2200 was
[refused](future-times.md).

| Step | What happened | Now |
|---|---|---|
| Live time with a good-run list or `times` | The warning above about seconds came every time, since live time counts no entries | It goes by the recorded time |
| A file from `numpy.savetxt` with its default format | `run` and `event` were refused as floats, and `flags` stayed one. The test had its layout, but not its numbers | Read as integers if they have its 18 decimals and are under 10^15. A spreadsheet's `1.23E+10` has lost digits, and stays a float |
| The tutorial's search, after its live run | Refused for good, since that run had no `x` | The run has its own dataset |
| The examples, after the README | Their runs 1 to 3 conflicted | They have their own cluster |
| A restore, after retiring a founder | It waited for the retired machine | Naming other founders works, and is now in the runbook |

## A third time, with a physicist's slips

A fresh clone again, without root: the README, the tutorial, the examples, six benchmarks at small sizes, and the
runbook on loopback nodes from the bundle. Then some 150 commands and calls as a physicist might first type them, and
137 forms of CSV files, a search file and a run list. The two earlier walks had varied how a file is saved, and so had
missed what is wrong in what it says.

| Slip | What happened | Now |
|---|---|---|
| `where` or `delayed` written below `[classes]` | TOML made it a class, which nothing used. The search ran without that cut, and said nothing | Refused |
| A good-run list with a first and a last run on each line | Only those runs were searched | Refused if every line has two numbers |
| `time = sec + nsec * 1e-9` | Loaded as nanoseconds, with a note only that it was rounded | The note names the unit. It can't be refused, since `time = t * 1e9` is right and looks the same |
| `--volume` without `--live-time`; a range of runs that has none | Ignored; 0 pairs | Refused; a warning |
| NumPy's `datetime64` | An array of them as `times` raised `ValueError` after the search. As `until`, NaT and the year 3000 became other times | Works; refused |
| `time > 2026-01-01`, `r < 17.7 - 0.5`, `AND`, `np.abs(z)`, `edep keV` | Refused, but with advice that was wrong or beside the point | Each has its fix |
| A plot of events with a few muons among them | One bin held all the rest | Far values are counted, not drawn. A cut at a percentile would have hidden the 1% of captures on carbon |
| The generator's commands, after the tutorial | By the code, they would conflict with its runs and overwrite its files | They have their own dataset and folder, and a test |
