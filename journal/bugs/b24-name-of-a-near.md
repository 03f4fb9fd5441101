# A near's name halved a live time

**Found by** the list for 0.9.0, B24. An unread near `mu` needed its part because a cut read `mu_fast_count`.

**Cause.** The same match by prefix, in two more places.

**Fix.** Needs go by `NearSpec::columns`, and a veto that stands for a cut notes the inputs that it came from.

**Tests.** That of B23, and `test_a_tag_beside_a_veto_of_a_like_name_is_an_efficiency`.
