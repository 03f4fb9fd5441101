# Checking 0.9.0

By a checker who wrote none of the product, and changed none of it. All ran on one machine, whose load average was 50 to 180 on 32 cores.
No run lost an acknowledged write or gave a wrong answer. Three bugs gave valid calls an error that is not retryable. They are mended, and [the last run](#the-last-run) passed.

    ./dev run python -m tests.faults promises DIR

That is the whole check. It draws a new seed and prints it, and took 12 minutes on 8 shared cores. It needs cores of its own: a starved trial fails with "ingest has stopped".

## What is promised, and what checks it

[tests/README.md](../../tests/README.md#claims) names the test of every claim. This table has the brief's promises, and what is new since 0.8.0. Before this check, no recorded workload made any of the new calls, but for a `quality` with nothing off. None had a slow processor or link.

| Promise | Checked in the record | Seen to fail by |
|---|---|---|
| An acknowledged write survives any two failures | Each trial ends by destroying two machines, and reads all back | The earlier false records |
| A search is exact and repeatable, in format 7 and its one pipeline | Every answer against the brute-force reference, on segments of 200 rows and on large ones with skims | The same |
| Every address resolves; a swap is atomic; no answer is partial | Every fetch, snapshot and error | The same |
| A published version never changes, is as safe as a write, and its number is never used again. Without a version it is the latest | `publishers.py`: two rivals for one name, every read and listing, also across restores | 7 false records |
| A published result can be cited | Its dataset is rewritten and expired up to twice a second, and readers repeat its search and fetch | A planted bug: 19 violations |
| A restriction or a changed right holds once the command returns, on every path and node | `rights.py`: nine kinds of call through single nodes, half of them at nodes with a fault | 2 false records. A planted bug: 1 violation, before the tries were aimed |
| No member lies in `off` time, and events there still veto. A result names the list's version | `qualities.py`, with published lists, and with skims | 2 false records. A planted bug: 54 violations |
| Rates, live time, live intervals and silences are exact | `qualities.py`, to the nanosecond, for single events under a veto of the whole detector | 4 false records |
| Records in place work in every write and fetch, and a reprocessing inherits them | Two records in three lie in files, so all the checks of records apply | The earlier false records |
| An import gives each tag's events, records and versions; both resume, and jobs may share them | `copies.py`, while the dataset is reprocessed, reverted, trimmed and appended to | 4 false records, and a real bug |
| A held node starts no repair and counts as a failure. The hold ends if another fails | `holds.py`: a long reboot, and then both machines destroyed | 2 false records. A planted bug: no recovery |
| Appends that share a commit are each saved once, in order | The live writer's checks. A trial fails if no commit was shared | The earlier false records |
| A slow node has no search refused, and is put on probation | A node that runs a tenth of the time, slow links and slow disks, two at once. A trial fails if no probation began | 1 false record |
| A large fetch from the holders gives the records in order | `wide_fetches.py`: 150 MB of shuffled, repeated and null addresses, on twelve nodes | 1 false record |
| The log has each load, reprocessing and tag | Once each, also after restores | 1 false record |

`test_together.py` holds the 24 false records, and takes 30 s. The earlier planted bugs were not built again; `test_checker.py` passed.

## The runs

Each cell has the recorded calls and faults. Together they are 108,963 and 220. Five shorter runs were not counted.

| Trial | Alone, early | The whole check, seed 335060 | Seed 272094, on `cad6a4d6` |
|---|---|---|---|
| `together`, 7 nodes, every fault of one machine | 18,045; 30 | 13,844; 30 | 14,947; 30 |
| The same on 12 nodes, with coded records | | 5,107; 12 | 5,859; 12 |
| A harsh detector | | 3,392; 14. **Failed:** the parts' `explain` | 3,617; 14 |
| Large runs and lanes | | 5,167; 12 | **No verdict** |
| Restores, with publishing | 18,079; 18. **Failed:** both bugs of restores | 9,693; 8. **Failed:** `unpublish` | 5,670; 2. **No verdict** |
| The upgrade from 0.8.0 | | 2,259; 19 | 3,284; 19 |

None of these had the mends of `5ddf9cb1`.
The run on `cad6a4d6` shared its cores with a whole test run, at low priority and a load of 165, and took 19 minutes. In two trials the appends went on, but too slowly for the next 30 or 100 steps in 120 s. One had met no fault yet. The other's record has no wrong answer, and no audit. Their limits are unchanged.

Of the waits that were looked at, ingest stalled for up to 6.7 s beside two slow disks, and 5.8 s beside a slow processor and link. That is longer than "appends go round a slow node" suggests, but the machine was starved too.

### The run that passed

**On `ebb5923d` the whole check passed**, at its first try, with the new seed 383201. It took under 9 minutes on 13 cores. The machine's load was 36 to 114, with a whole test run on other cores at its start.

| Trial | Calls; faults | Violations |
|---|---|---|
| `together` | 11,437; 30 | 0 |
| On 12 nodes, with coded records | 6,477; 12 | 0 |
| A harsh detector | 2,923; 14 | 0 |
| Large runs and lanes | 5,330; 12 | 0 |
| Three restores, with publishing | 9,074; 8 | 0 |
| The upgrade from 0.8.0, with 791,289 rows to convert | 2,173; 19 | 0 |

Together they are 37,414 and 95. Its 15 tests of old formats passed too.
Outside faults of the whole cluster, the slowest search took 8.2 s, beside two slow disks. Ingest stalled for up to 7.1 s, beside a slow link and a slow disk. Across a restore it stalled for up to 58 s.

### Once more, after the last change

After [the choice of the main size](../decisions/main-size.md) changed, the check ran again on `584726a0`, with the new seed 222664. **Five of its seven parts passed.** No promise was seen broken.

- The trial on 12 nodes failed its own demand that some appends share a commit, since none did. It had no other violation, and is unchanged.
- The restores gave no verdict. A reader passed a fetch to `pa.table`, which turns every error of a stream into `ArrowInvalid`. So a retryable error while the nodes started ended the recorder. It now reads that fetch by a loop. A second reader found that this also excused refusals, wrong checksums and short answers, so those end the trial as before.

## Finds

| Bug | How it showed | State |
|---|---|---|
| [Two jobs of an import fenced each other](../bugs/imports-fence-each-other.md) on a live run, and every later import failed | In the first run, and then in 5 of 5 | Mended. Racing jobs have passed since |
| In the first moments of a restore without a backup, a write with `raw_file` was told to finalise the upgrade, though its first try was saved | Once in 11 restores. A short test that knocks at every node did not hit it | Mended in `5ddf9cb1` |
| An `unpublish` that was saved just before the catalog was lost failed on its own retry | 4 times in 11 restores | Mended in `5ddf9cb1` |
| A result in parts asks `explain` with its `until`, which is refused | An export, with the parts made 250 times smaller. An export's pieces are too small for it at the real sizes | Mended. The trial now shrinks the pieces too |
| An export warns of a published version that is unpublished meanwhile, though it cites another dataset | In most runs | Mended |

The check had two flaws of its own. It expected the log in the order of the calls, which holds only for one writer. And it expected old segments to be counted before `finalise`.

## The engine's last changes

A second checker read the changes to the server and the client since `1f23bc50`, and found no wrong answer, loss or crash.

**Against an earlier build.** 7,776 drawn searches ran on over 30 drawn detectors of 0.3 to 1.6 million rows, each in one to three segments. The detectors had showers, bursts, ties, events on each limit, NaN, infinities and huge coordinates.
A build from before the engine's changes answered without skims. The new one had to give the same count, and then the same rows, cut flow or histogram: with skims, without, and on segments that the earlier build or `805c0b8c` had written. None differed.
Searches that took the earlier build over 4 s were left out. Of the last 2,519, only 52 took a skim beyond shadows, so `Shadows` is the main test of those. No search had friends.

**Long searches.** Twelve had all their work in one segment, and without a fault its three holders shared it. In eight a drawn node was killed or paused. All gave the pairs of a plain loop.

**Against the reference.** Eight files of `tests/search` ran with eight new seeds, and no answer differed. Eight tests missed their least number of searches that find something, which is set for more seeds.

**Planted mistakes.** 37 were put into the new proofs and kernels, one at a time. The tests that were tried caught 28.

| Not caught | Now |
|---|---|
| A walk back takes a line's distance from the wrong member, or skips the late tests | Each has a test |
| A walk in float32 skips a NaN that counts as close | A test |
| A seek wraps round, over 2³² ns after a tile's start | A test |
| A class takes a skim that lacks the pairs in shadows | A test |
| The veto that covers the shadows takes such a skim itself | No test. The writer now keeps only members there, which no veto may take anyway |
| A class with `events` of its own, or a cut on an unknown column, is taken to cover the shadows | No test. Other steps of the proof seem to refuse both |
| Witnesses are held to their own mean gap | No test. That should cost only time |

## Old formats and the upgrade

- All 143 tests of `tests/formats` passed. The fixtures that 0.8.0 had are byte for byte the same. The catalogs of formats 3 to 6 name 0.4.0, 0.5.0, 0.6.0 and 0.7.0, and that of `by_0.8.0-6` names 0.8.0. Those of formats 1 and 2 name no release.
- `d7885fde`'s own server, client and scripts wrote two more fixtures anew. Their 22 snapshots had every row and record before and after the conversion. The one with friends, deletions and late batches also opened without its backup.
- The upgrade trial went from `d7885fde` one node at a time under load, with faults at each stage. Its power now fails during the conversion, of about 800,000 rows. [The changed tests](changed-fault-tests-0.9.md#a-fourth-reader) have the second reading.

## As a new user

The tutorial printed each output that it shows. The README's commands, `./dev demo` and the examples' page ran as written. All nine searches there gave rates with one scanned quality file. `reactor_rate.py` gave 73.8 ± 9.5 a day.

## Not checked

- Anything on separate machines, or above twelve nodes. So no heads, relays or real sizes, and no promise of speed. "No stall" beside a slow node is checked only as "no refusal in 8 s".
- Under load: restrictions and imports across a restore, the export of friends and published names, a second cluster as the importer, an account's expiry, `include`, parts in a quality, the rates of pairs, and watches. Each has tests on a calm cluster.
- Faults of the site's own files, and any URL as their root. The new calls during an upgrade, but for live time. A hold that runs out.
- etcd's unsynced writes are never dropped. `corrow requests`, the metrics, ROOT and the C++ examples were not tried.
