# Four leads in clients' calls

Leads of the list for 0.8, from the tester of the clients. All were real.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| Plain Flight dropped rows after `{"end": true}`, and the call ended well | Nothing read on | Open. Reading on to the stream's end was undone: [it hung right programs](flaws-in-the-clients-fixes.md) | `test_plain_flight.py` |
| `events=result` and `why(result)` picked other events after a renumbering | Only the numbers were kept | For runs that the cluster can't show to have kept their numbers, the fetch's check of times and records applies | `test_reused_results.py` |
| `corrow search f -o f` replaced filtered rows, added columns or fetched records | Only summaries were checked | Refused, unless the file has just its search's rows and columns and that snapshot still exists | The same |
| `events=` with a missing run was refused | It was checked as `runs` is | Skipped, as promised | The same |

**Turned down.** To refuse the late rows before anything is saved, the node would have to wait for the client to close its side. The protocol never asked for that, and a client that first waits for the answer would hang.
The fetch's check alone would have refused `events=` after a plain shift of times in a run without records.

**Cost.** A table in `events` costs one list of runs.
