# Classes that build on each other stopped all searches

- **Found by** the engine tester.
- **Seen:** a chain of 30 classes, each narrowing the one before, would have taken over a day on 2,000 events. `cancel` ended the call but not the work, so a few tries took every thread.
- **Causes:** a class's meaning lists all the classes before it, and each of those worked its own list out again: 2^n times, in both engines. The coarse pass counted the work toward a pause
  for each `Surroundings`, and nested ones each began at 0.
- **Fix:** a class's `events` now names each class in it once (`ClassSpec::brief_events`), so a chain costs n² at most. The count belongs to the `Pass`, and sifting, listing and estimating add to it too.
- **Fixed later:** a class whose `events` and `with` both named the one before, or whose `where` did, still doubled the work with each link. In both engines a page now keeps each event's verdict
  for every class that another class uses (src/search/class_memo.h), in at most 20 MiB for each engine. Other classes don't use that memo.
- **Not taken:** leaving earlier classes out of `events` altogether. It is right, but looks around events that an earlier class has already dropped.
- **Cost:** an addition and a comparison for each estimate and each strip of the coarse pass. No answer or call changes.
- **Tests:** tests/unit/search/nested_classes_test.cc.
