# The salvage of an imported version could not be seen

**Found by** a tester of the new import.

**How it showed.** The review offered `NAME.late-*`, and after the agreement no such name was listed. It also said that an import had deleted something.

**Cause.** The salvage copied the change with `is_unseen`, and no switch followed. An import's empty `Removal` was taken for a removal.

**Fix.** The salvage drops `imported`. The review names a lost import as such. A first import of a name now restricts it before it stores, as that of a dataset does, since a salvage may show what was staged.

**Tests.** `tests/second_site/test_restores.py`.
