# `expire --yes` could take more than it reported

A lead from reading the code, in the list for 0.8. The client asks for the report and then acts, and the server planned anew, bound only by the dataset's revision.
It was reproduced in three ways, each with a report of 0 snapshots: in between a tag is removed, a friend's tag is removed, or a snapshot comes of age.

**Fix.** The report has its plan, which the client hands back, and only what both plans take goes. A refusal would have done too, but would fail a nightly job for nothing.
With only `dataset_revision`, as the client of 0.7.0 sends, the dataset's own tags that were removed since are still spared. Its other two ways remain, and take only what is untagged and old enough.

**Any owner's tag of a friend pins `main`.** That is true, and stays: a friend's tag that did not hold its events would lose a paper's data. What was wrong is that nobody could tell why nothing went.
The report now names the tags, and an admin can remove them.

**Tests.** `test_an_expiry_spares_a_tag_that_was_removed_since_its_report`, `test_what_comes_of_age_after_the_report_stays` and `test_a_report_names_a_friends_tag_and_holds_if_that_is_then_removed`.
