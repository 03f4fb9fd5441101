# A column that a step read was saved rounded

**Found by** the tester of clients and files.

**How it showed.** A CSV column of 64-bit integers with one NaN is refused, but loaded rounded once a `--set` read it. A decimal column became float32 if another file of its run had that.

**Cause.** What a step reads is parsed as a decimal, which holds the integers, but the nodes store it as float64. Arrow promotes a decimal and a float32 to float32.

**Fix.** Such integers are refused, from CSV or beside another file's decimals, unless a step replaces the column or makes `time` from it. A decimal beside any float becomes float64, and is refused if `time` would lose nanoseconds by that.

**What failed or was turned down.** Refusing the inputs of `time` too would stop ordinary loads, whose exact value does reach `time`.

**Cost.** One more pass over long cells that a step reads.

**Test.** tests/client/test_steps.py, from `test_a_csvs_integers_are_not_rounded_because_a_step_reads_them`.
