# A sweep put parentheses around a tag, and none before `and`

C7 of the list for 0.8.

**Found by** the tester of clients and connectors.

**How it showed.** The tag `paper-2027` was refused, and `{cut}and ...` miscounted.

**Cause.** `friends`, `events` and `position` were taken for expressions, and a keyword for the rest of a name.

**Fix.** Those keys are plain text, and a keyword ends the value.

**Cost.** None.

**Test.** tests/client/test_placeholders.py.
