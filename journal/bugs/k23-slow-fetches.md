# Fetches of 8.8 and 14.6 s with two machines failed: not reproduced

**Found by** the check of 0.5.0 [on twelve machines](../measurements/checking-0.5.md). Both were fetches around pairs, and both times the catalog's leader was among the two.

**Tried.** Twelve local nodes with default settings and coded records, and four clients that searched and fetched around the results. Six times the leader and one more were paused or killed for 12 s.
Of about 2,500 fetches the slowest took 1.6 s, and in five rounds of six none took over 0.31 s. A fetch consults the catalog only after a first try has failed, or for a volume that the node doesn't know.

Six more rounds of 15 s, beside a live run, had the two fall silent without closing a connection: cut off from nodes and clients, paused, or both and then killed.
Of 590 fetches the slowest took 2.5 s, at a load average of 130. The [call that a busy holder excused](lost-call-excused.md) does not explain it: a dead machine never says that it is busy,
and a connection that breaks fails all its calls. That check timed a search together with its fetch, so the time may also have been the search's.

**Not tried.** Tunnels, or the load of that run on nodes of one core.

The cause is unknown, and there is no test, since nothing here shows it.
