# The sketch dropped pairs whose distance underflows

- **Found by** the engine tester.
- **Seen:** with positions of about 1e-200, `distance <= 0 mm` passed 4,999 pairs without the sketch, and none with it.
- **Cause:** the tests of spheres count steps of the grid, and so bound the true distance, and not the one that is worked out.
- **Fix:** the radius gets a margin of 2^-535 mm each way, which covers what underflow can do (`Bounds::steps_in`). Stored sketches stay as they are.
- **Cost:** none.
- **Test:** tests/unit/search/layouts_test.cc, `TinyPositions`.
