# A gateway took future times after fast clocks had been set

**Found by** reading, as a lead of 0.8's third part.

**Showed as** a load that ended an hour ahead and was saved, which locks out the live run until then. Most clocks had been a day fast at an earlier load, and were right again.

**Cause.** A gateway remembers the median of the clocks, to spare old runs the asking. No earlier time was judged again.

**Fix.** That time counts only up to the gateway's own clock. One whose own clock is still fast keeps believing it.

**Cost.** A gateway whose clock is behind asks the others for times that are ahead of it.

**Test.** `Future.IsRefusedAgainOnceFastClocksHaveBeenSet`.
