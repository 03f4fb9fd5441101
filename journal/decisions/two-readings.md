# A text with two readings is refused

## The problem

Several searches had one meaning for their writer and another for the engine, and were answered. Each could be mended by changing the meaning, or by a refusal.

| Text | Option not taken | Why |
|---|---|---|
| `!muon & (energy > 8)` | Bind `!` tightly, as C++ does | Saved searches would silently change their answers, and nodes of two releases would differ |
| `times = [[0, END]]` with negative times | Make 0 open, as the manual said | A simulation's "from the trigger on" would gain the earlier events, and pieces `[k * step, (k + 1) * step]` would count them twice |
| `floor(time / 25 ns)` | Rewrite it as `time // 25 ns` | The two differ for floats, whose types are known only when compiling, and the proofs for skims go by the text. They would have to follow the rewriting to the bit |
| The same | Refuse only small divisors | `time / 1 s % 1 < 1e-7` shows that no divisor is safe |
| `time / 1 s - 1e9` | Refuse it too | It is a float by the manual, and as near as `time / 1 s` is. Only a remainder, a whole part or a difference of two such quotients is made of the lost digits |
| `floor(where(good, time / 25 ns, 0))` | Follow the quotient through every operator | `floor(energy * (1 + (time / 1 d - 19000) / 1000))` bins a calibrated energy, and needs no last digit of the time. The quotient is followed only where the result is that value, shifted or scaled by a constant |
| Bins of 1.5625 ns | Refuse only if the load rounded the times | Old data and times that the user rounded have no such mark. On an exact clock these bins still hold one or two nanoseconds each |
| The same | Refuse each edge that a cut refuses, so fractions under 1 µs | That hits bins of 1 ns around whole numbers, which are right, and 30 bins in 10 µs, which differ by 0.3% |

## What is left

Bins of whole nanoseconds count the stored times. If a load rounded those, with `time_step`, a bin of 2 ns holds one tick of 640 MHz or two. The ticks' own column is the exact way: see [rounding](rounding.md).

A wrong guess: `where(test, time, 0.0)` was thought to round. It was refused already, and only the manual left it out.
