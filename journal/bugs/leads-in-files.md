# Small misreadings of files

Leads of the list for 0.8, from a test of files and a reading of the code. All were real.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| `* 1 m` renamed a CSV column `M` | Every word of a step counted as a column | Steps are split into tokens | `test_csv_headings.py` |
| A table's `k/µs` or `k in seconds` passed as ns | The pattern lacked them | Refused until `unit` is given | `test_table_headings.py` |
| `#N/A` in a table became NaN | It counted as a meant `NA` | Refused, as an empty cell is | The same |
| NeXus' `scaling_factor` was ignored | Only netCDF's names were known | Refused, unless it is 1 | `test_hdf5_meanings.py` |
| PyTables' `units=""` was refused | h5py gives an `Empty`, which was printed | It states nothing | The same |
| `# Hall D run` named the unit `d` | Units match in any case | A lone capital after a word is a label | `test_comment_units.py` |
| `row` restarted in each upload of a load | The cluster counts within an upload | The client adds the rows before | `test_several_schemas.py` |

The last costs one more reading of a text file, only where files differ in their columns and a step reads `row`. It gives such files other event numbers than 0.7.0 did.
A key in the request would have been shorter, but one upload's files need not be neighbours, and nodes of 0.7.0 would refuse it.

147 rewritten forms of a CSV file of events, a table and a good-run list gave no silent misreading. One ordinary form was refused, a run as `4.100E+03`, and is now read.
