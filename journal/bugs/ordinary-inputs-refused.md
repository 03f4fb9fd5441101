# The client refused some ordinary inputs

**Found by** the tester of clients and connectors.

| Input | What happened | Cause, and fix |
|---|---|---|
| `append` of a CSV whose late rows need a wider type | The internal `WidenedError` | Only a load opened the file again. An append now does too |
| NumPy's numbers as a sweep's values | An array was refused, and a list was labelled as text | Only Python's own types passed. They are now converted as they print |
| Edges from `pandas.date_range` with a zone | Refused | NumPy can't print them. Each now goes as ISO 8601 |
| `--histogram prompt.x 4 -2e4 2e4` | "expected 4 arguments" | argparse took the limit for an option. A minus before a digit now begins a value |
| NumPy's integers as the keys of `events` or `good_runs` (mended in 0.6.2) | Refused | The encoder takes only Python's own. If it fails, they are now converted |

**Cost.** The command line sets a private attribute of argparse.

**Test.** tests/client/test_ordinary_inputs.py; each case failed before.
