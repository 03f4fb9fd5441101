# Two reprocessings led back to a table's numbers and times

From the leads of 0.9.0, N5. A data frame picked another event after a slip and then a shift by one period, or after twins traded numbers by way of others.

**Cause.** Whether times mislead was judged for each step alone.

**Fix.** A step records `stirs_times` if it moves times, or changes the members or numbers of ties. A table's times are not believed if one step has renumbered and another has stirred. 0.9.0's steps don't say.

**Cost.** Such a run takes only tables that name their snapshot, and lists.

**Test.** `test_times_do_not_speak_for_a_table_if_two_steps_have_led_back_to_its_numbers`.
