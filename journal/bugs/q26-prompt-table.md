# A sweep was refused for a table that each of its searches may use

- **Found by** the engine tester, and the analysis tester.
- **Seen:** a table on the prompt that listed only the runs in scope was refused in a sweep, for a neighbouring run.
- **Cause:** a family took every table to be used beyond the prompt. Its reach was also that of its widest window and widest veto together, which none of its searches need have.
- **Fix:** a family needs just what its searches need together (`Needs`).
- **Cost:** none.
- **Tests:** tests/unit/search/sweep_sharing_test.cc.
