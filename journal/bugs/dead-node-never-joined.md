# A machine that was lost with the catalog could never be removed

Found by the tester of the operator's tools. After a restore without a backup it was `down` for good, and had "never joined".

**Cause.** Only a node itself wrote its record as a member.

**Fix.** A recovery writes one for each listed node that it ends without.

**Test.** `Restores.AMachineThatWentWithTheCatalogCanBeRemoved`.
