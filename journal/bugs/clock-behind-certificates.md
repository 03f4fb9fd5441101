# A clock that was days behind refused every certificate

**Found by** the core tester.

**Showed as** a client that was denied, or nodes that never started.

**Cause.** Certificates were valid from two days before they were made.

**Fix.** They are valid from 1960 to 9999, which costs nothing. That left those of existing clusters as they were, so
`corrow init` now signs them again with all dates. Keys and serial numbers stay, so old and new ones work together, and a revoked one stays revoked.
The operator must copy them to the machines: the nodes don't have the authority's key.

**Test.** `test_certificates_are_valid_whatever_a_clock_says`; tests/node/test_certificates.py.
