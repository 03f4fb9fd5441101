"""Known issues whose tests take minutes or gigabytes. To see one fail, give pytest `--runxfail`."""

import pytest

KNOWN = pytest.mark.xfail(run=False, reason="a request's cost has no bound")
