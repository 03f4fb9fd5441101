# An append did not warn of a CSV file that may be cut

**Found by** the tester of clients and files.

**How it showed.** `load` warned of a last number without a line end. `append` and `submit` saved it and said nothing.

**Cause.** Only a load showed a source's remark.

**Fix.** Both call `warn_of_remarks`.

**Cost.** None.

**Test.** tests/client/test_steps.py: `test_an_append_warns_of_a_csv_that_may_be_cut`.
