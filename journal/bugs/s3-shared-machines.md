# Two nodes on one machine counted as two machines

**Found by** the upgrade tester. With six machines of two nodes each, the status said that two machines could fail. Losing two destroyed coded records.

**Cause.** Placement, the choice of the code and `tolerates` counted nodes.

**Fix.** `Machines` groups nodes by host, unless the whole cluster lies on one. Writes, repair, rebalancing, the choice of the code and both tolerances count machines, and slots that 0.5.0 put together move apart. `corrow init` refuses to make up five nodes from two to four machines. At first it refused any second node on a machine, which was needless once [votes were spread](voters-share-machines.md) too.

**Cost.** An existing site with twelve nodes on fewer machines now writes copies, which take twice the room. Its older coded volumes can't be spread until it has more machines, and the status says so. Two names for one machine are not noticed.

**Tests.** `Placement.NodesOnOneMachineShareNoVolume`, `Placement.CopiesOnOneMachineCountOnceAndMoveApart`, and tests/node/test_machines.py.
