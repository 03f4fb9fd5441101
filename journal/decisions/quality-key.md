# The key `quality`

## The problem

Live time guessed when the detector was off (K1 to K10), and `count` did not share the guess: `max_silence` took pairs out of `rates` alone.
`good_runs` restricted only the prompt, so shifted pairs took delayed events from bad runs, and gave 297 accidentals for 168 (K45).
A declaration mends both only if every output obeys it. The search engines are to be replaced, so it had to be done without touching them.

## Where `off` is applied

| Option | Outcome |
|---|---|
| The client rewrites it into `times` and `scope_of = "both"` | Not built. It changes the meaning of the user's own `runs` and `times`, fails beside `events`, and has no parts |
| All of it as cuts | Not built. A run that is off would still need every column, and a value in every table |
| **The whole detector's as the prompt's scope; the rest as cuts** | Chosen. `Plan` adds the cuts, so rows, counts, histograms, cut flows, sweeps and rates need no code. `why` names them itself |

A table by part and time would need a cell for each part at every edge: 16,384 times two million. An `or` over the parts passes the limit on an expression's size.
So one table numbers the stretches between edges, another gives each part an offset, and a third tests the sum. Their size is that of the list.
A plain test on the time stands before it, which a sketch can settle.

The margin after a part's `off` time holds for that part's prompts, and for delayed events only with `scope_of = "both"`, as after any gap.

## Long lists

A million intervals as JSON numbers take 42 MB, and a request may have 32 MiB. Base64 takes 21 MB, and the tables already use it.
The gateway sends each node only the intervals within reach of its slices, as it does for `times`. Sweeps, `per` and `scope_of = "both"` still send the whole list.

A count over 8 million events on five local nodes, on a machine whose load was five times its cores, three tries each:

| Quality | Seconds |
|---|---|
| None | 0.013 to 0.028 |
| 100 intervals, of the detector or of one part | 0.014 to 0.021 |
| A million entries in a JSON file | 16 the first time, then 2.5 to 2.8, since the client keeps what it has parsed |
| The same as a dict, which is copied and packed for each search | 13 to 15 |
| One entry with an array of a million, read number by number | 5 to 11. Such an array is now packed at once |

The client's share was work repeated for each entry, and a third of it was Python's garbage collector. Now each set of keys is checked once, and entries are converted a thousand at a time.
CPU seconds to prepare a million intervals, one try each on a loaded machine, with the same request before and after:

| Form | Before | After |
|---|---|---|
| A dict of a million entries | 13.3 | 4.0 |
| A JSON file, the first time | 10.7 | 3.9 |
| One entry with a list | 2.8 | 1.6 |
| Entries as the scan writes them, with dates and parts | 19.8 | 10.1 |

A file's later searches take 0.3 CPU s in the client. The rest is the nodes': 6 to 9 CPU s on seven of them, not profiled. A published name would let the cluster keep the parsed list.

## Good-run lists

The client still turns a list into `runs` and `times`, and now also sends it as `delayed_scope`. Sending it as `off` was dropped: `gap_margin` would then follow every bad run, and `why` would name the wrong key.
A result saved by 0.8.0 must keep its meaning. The first idea was to read it with `scope_of = "prompt"`. But a refusal advises that key for shifts with `times`, and whoever followed it would silently get K45 back.
So such a list is read as `prompt_good_runs`, which `--runs` uses too, and results with either key or a quality are saved as format 2.

## The scan

The file is one that people edit, so `scan` appends to OLD's text where that says the same, and refuses to replace a file with decisions or comments that it would drop.
It writes each entry under its own heading, since a TOML library folds short entries into one array, where nobody can rename one.

## An independent check

With a trip of one module, a pause and a burst, all nine example searches gave a rate from one scanned file, which agreed with that of the uncut data.
But `reactor_rate.py` gave 417,000 +- 5,000 a day for 400,000. It divided a histogram by `live_time`, and only `rates` drops the other modules' pairs during a trip. The example, the tutorial and the recipes now use `rates`.

| Fault test | Verdict |
|---|---|
| `live_times.py` | As strict. It only adds a quality, and the checker is unchanged |
| `long_scopes.py` | As strict. The model has the new meaning of `good_runs`, and is still exact |
| `analysts.py` | It was weaker: it followed any advice to name an efficiency, and did not compare that advice with and without sketches. Now only a veto without events may be refused, and the names are compared |

No limit, timing, seed or random draw had changed. None of the three has an `off` list.
