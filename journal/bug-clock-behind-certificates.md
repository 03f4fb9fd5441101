# A clock that was days behind refused every certificate

**Found by** the core tester.

**Showed as** a client that was denied, or nodes that never started.

**Cause.** Certificates were valid from two days before they were made.

**Fix.** They are valid from 1960 to 9999, which costs nothing. Those of an existing cluster stay as they are.

**Test.** `test_certificates_are_valid_whatever_a_clock_says`.
