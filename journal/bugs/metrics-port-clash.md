# `init` saved a port for metrics that a node needs itself

**Found by** a tester of the catalog's fixes.

**Showed as** `corrow init --metrics-port 7401` ending well, and then no node starting, with an error that named neither metrics nor the port.

**Cause.** The port was never compared with the four of each node on that host.

**Fix.** `init` checks the ports for metrics of every host before it writes anything: against its nodes' ports, and against 65535. So it does when nodes are added to a cluster that serves metrics.

**Cost.** None.

**Tests.** The two on the port for metrics in `tests/client/test_operating.py`.
