# A second loop over a failed stream ended normally

**Found by** the list for 0.9.0, B44. A program that retried its loop went on with a part of the answer.

**Cause.** A generator that has raised is empty from then on.

**Fix.** A stream holds [its position](../decisions/one-position.md), and starts a new generator there after any exception.

**Tests.** `test_a_stream_goes_on_from_any_failure`.
