# A new account saw the requests of an old one of its name

**Found by** the list for 0.9.0, B67.

**How it showed.** `requests` gave the text of the removed user's searches.

**Cause.** The log went by the name.

**Fix.** Each line has the account. A line of 0.9.0 has none, and is shown to its user only if no account of that name was ever removed.

**Tests.** `test_a_new_account_sees_no_requests_of_an_earlier_one_of_its_name` in `tests/node/test_requests.py`.
