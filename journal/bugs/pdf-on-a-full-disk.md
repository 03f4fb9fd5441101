# A PDF plot on a full disk did not name the cause

**Found by** a tester's lead.

**How it showed.** `plot` raised `AttributeError` or `zlib.error`. Every other format of results, records and plots raised `corrow.Error`, and none left a partial file.

**Cause.** matplotlib's PDF writer fails again as it closes, which hides the first error.

**Fix.** The plot is drawn in memory and then written.

**Cost.** None.

**Test.** tests/client/test_full_disk.py, under a limit on the size of files.
