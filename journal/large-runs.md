# The redesigned catalog on real machines

## The questions

On one machine, 200 loaders and their nodes share ten cores with the voters, which get a two-hundredth each. That run saved 22 runs a second, and then the
machine, which others were using too, ran out of memory. So it can't say what voters with two cores of their own can take, nor what a real network adds.

1. On 40 machines, the fewest whose loaders can saturate the voters: how many small loads a second do they take, and where does their time go?
2. On 240: do the issue's rows hold for the load, the power cut, and a rack and one more node?
