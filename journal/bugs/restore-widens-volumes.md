# A restore made a spare copy a fourth slot

**Found by** the tester of the operator's tools.

**How it showed.** After a repair and a restore, a cluster of six refused to retire a machine: "the data needs 6".

**Cause.** A recovered volume of the index got a slot for each node with a copy, up to four, whatever the cluster's size.

**Fix.** It gets more than three only in a cluster that is large enough to code its records, as a new volume does.

**Cost.** None. A volume that an earlier restore has widened stays so.

**Test.** `Restores.SpareCopiesDoNotWidenAVolume`.
