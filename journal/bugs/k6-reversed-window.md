# A veto whose window was written backwards found nothing

- **Found by** an earlier round, and shown by the analysis tester as part of Q18.
- **Seen:** `["0 s", "-1 s"]` vetoed nothing, with only a warning. `["delayed", "prompt"]` had not even that.
- **Cause:** a reversed window was defined to be empty.
- **Fix:** both are refused, for vetoes and nears. A window such as `["prompt + 10 us", "delayed"]`, which is empty only for close pairs, stays.
- **Cost:** the drawn searches of tests/search now put the prompt first where both ends have one offset. They use the same random numbers.
- **Test:** tests/unit/search/spec_test.cc, `RefusalsGiveThePlaceAndTheFix`.
