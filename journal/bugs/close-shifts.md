# Shifts under 10 s apart took hundreds of times longer

**Found by** the engine tester, as a lead.

**How it showed.** On a million events at 1 kHz, 40 shifts that were 9 s apart took 310 s of CPU, and 11 s apart 0.9 s.

**Cause.** Windows under 10 s apart are searched as one. That suits a limit on distance, which a vector kernel tries. Without one, every event between two windows made a pair, which was then dropped.

**Fix.** Without such a limit, a page parts the windows wherever its first chunk of delayed events says that over 256 lie between them.

**What was turned down.** A shorter gap for all would slow searches whose delayed events are rare as much. A limit on distance that nearly every pair passes is as slow as it was.

**Cost.** Such a page reads its first chunk twice. No answer or cursor changes.

**Test.** tests/unit/search/long_windows_test.cc: `TheEventsBetweenCloseShiftsMakeNoPairs`.
