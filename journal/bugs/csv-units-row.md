# A row of units in a comment or title was passed over

**Found by** the tester of clients and connectors.

**How it showed.** Under `# ns,-,-,keV,cm`, 700 keV loaded as 700 MeV.

**Cause.** Only a row of units right below the header, and without `#`, was noticed.

**Fix.** A title or leading comment with a cell for each column and a known unit states units, and they are checked as HDF5's are.

**What failed or was turned down.** Refusing every such line would refuse files whose units are the index's own.

**Cost.** Such files need `--set` with the unit.

**Test.** tests/client/test_csv_layouts.py: `test_units_beside_the_header_must_be_converted`.
