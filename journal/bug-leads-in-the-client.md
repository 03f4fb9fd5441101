# Four leads in clients' calls

Leads of the list for 0.8, from the tester of the clients. All were real.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| Plain Flight dropped rows after `{"end": true}`, and the call ended well | Nothing read on | After its answer the node reads to the stream's end, and fails the call for any row | `test_plain_flight.py` |
| `events=result` and `why(result)` picked other events after a renumbering | Only the numbers were kept | For runs that the cluster can't show to have kept their numbers, the fetch's check of times and records applies | `test_reused_results.py` |
| `corrow search f -o f` replaced filtered rows, added columns or fetched records | Only summaries were checked | Refused, unless the file has just its search's rows and columns and that snapshot still exists | The same |
| `events=` with a missing run was refused | It was checked as `runs` is | Skipped, as promised | The same |

**Turned down.** To refuse the late rows before anything is saved, the node would have to wait for the client to close its side. The protocol never asked for that, and a client that first waits for the answer would hang.
The fetch's check alone would have refused `events=` after a plain shift of times in a run without records.

**Cost.** An upload's call now ends only once the client has closed its side. A table in `events` that is not of the searched snapshot costs one list of runs.
