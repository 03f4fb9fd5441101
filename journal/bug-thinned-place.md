# A cut that thins out one place biases a rate

Open. It is the part of M2 about cuts by place, and was found in a trial of the check of places.

**How it shows.** Under a veto by position, a cut on a user's column that drops nine in ten of the upper half makes the rate 26% high. One that drops a slab makes it 10% high.

**Cause.** Probes fill the volume evenly, and the pairs that pass don't. The check of places sees only whole empty cells and the edges.

**Why it is open.** The same events come from a cut that drops the upper half's pairs, and from one that drops a background there. The first needs the lower half's live time, and the second the whole volume's.
Refusing where the passing share differs by cell would refuse the second, which is what a cut on quality near the walls is. Weighing each counted pair by the live time at its own place is right for both, but the rate is then no count over a live time. Neither was built.

**Test.** `test_a_cut_that_thins_out_one_place_gives_the_true_rate` in `tests/search/test_live_time_places.py` is expected to fail.
