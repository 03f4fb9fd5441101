# The baseline

`c316c7580886678f6f281d6b640c51bbe4a6ea69` is the first commit at which the main job ran from start to finish: load, search,
fetch and verify on seven nodes. Its search is exact and untuned: it decodes every row in scope and uses no skim.

    ./dev bench search --alone --searches vetoed --entries 1e8 --turns 21

This runs in that commit and in every later one. Its last line is the median time of the standard search with
vetoes. `./dev bench search` builds the baseline from history and times it beside the present code and the peers.
