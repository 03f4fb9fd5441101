# A new event got the record that its number once had

From the list for 0.9.0, B34. It took `trust_numbers`, which the refusal advised.

**Cause.** A number that the current version lacked was looked up in all earlier ones, and the user's trust in the current numbers waived that comparison too.

**Fix.** A version of another numbering gives a record only to an event with its number, time and key. In the same numbering, a dropped number with another time or key is refused whatever the trust, and so is a lone twin's without a key.
Refusing all ties that come back was tried first. It turned away every script that says `trust_numbers` for its ties and undoes a trim, which is just what that word is for.

**Test.** `test_a_new_number_gets_no_record_of_an_earlier_numbering`, `test_trust_does_not_give_a_new_event_the_record_of_a_dropped_one`.

**The fault tests' model had the bug too**: it gave a number that came back its last record, whatever its time. It now needs that time, and allows the refusal of a lone twin.
While nodes of 0.9.0 may answer, the workload counts each reprocessing's records, which tells the model whose rule holds. The clients of 0.9.0 are judged by today's checker.
A reviewer found that excuse too wide: it held after the last old node had gone. The workload now counts only while an old node may run.
