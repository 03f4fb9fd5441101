# A unit in the heading of a table's values was ignored

**Found by** the tester of leads.

**How it showed.** `threshold (keV)` was read as MeV.

**Cause.** Only the headings of edges were searched for units.

**Fix.** A known unit in the values' heading must be the table's `unit`, unless it is the index's own and none is given. Otherwise
the search is refused.

**What failed or was turned down.** Applying the unit unasked would silently change searches that already write `threshold /
1000`. A bare `_min` or `_s` is not taken for a unit.

**Cost.** Such tables need `unit`, or another heading.

**Test.** tests/client/test_table_headings.py: `test_a_unit_in_the_heading_of_the_values_is_not_ignored`.
