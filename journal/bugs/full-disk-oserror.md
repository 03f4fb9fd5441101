# A full disk raised a bare `OSError`

It was an untried lead, and this session's tester of the core showed it with `save`.

**Cause.** Only the error of making the draft was translated.

**Fix.** Any `OSError` while a file is written becomes a `corrow.Error` that names the file.

**Cost.** A program that caught `OSError` must catch `corrow.Error`.

**Test.** `tests/client/test_resume.py`.
