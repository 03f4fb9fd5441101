# Skims, and what else made the search fast

Shortlists replaced all this in 0.4.0: see [shortlists](shortlists.md).

The baseline read both bands for every search. Figures are CPU milliseconds for 100 million entries, warm, from
`experiments/engine`. The machine's load average was 50 to 240 on 32 cores, and the same run varied by up to two
times, so only the large ratios mean anything. Every pair count is the same in both columns.

| Search | Baseline | Now | Reads |
|---|---|---|---|
| Standard | 628 | 1.5 | close neighbours, 0.07% of the rows |
| `juno-design.toml` | 1,151 | 4.1 | and the flagged skim |
| `juno-2022.toml` | 1,081 | 5.7 | and the high band, around surviving pairs |
| Loose | 6,694 | 75 | neighbours, 1.8% |
| Off-time | 1,773 | 217 | the high band |
| Standard, skims off | 705 | 98 | the high band |
| Anything in the 2 ms before a shower | 2,150 | 42 | the low band, around flagged events |
| Loose, skims off | 7,539 | 4,681 | everything |

## A list of events is a list of places

Each stage passes on 4-byte places in open blocks, and a column is gathered when an expression or the result first
asks for it. So late reading needed no planning: vetoes see only pairs, and result columns only survivors. Pairs,
vetoes, classes and near columns are all the same scan and matcher. `around` is rewritten into plain windows: "both" is
their overlap, "either" is two vetoes, and a near over "either" counts the two less their overlap.

## Proofs by summary

The flagged skim does not record which bits it was built from. It records what is true of the rows that it left out,
in the form that a band uses for its own rows. One test, "can this cut pass anything in this summary?", then serves
both, and the writer may change its choice of bits without changing the format.

Skims first had an allowance each. A test sample with many planted pairs lost its neighbour skim while the others left
most of the budget unused, so now they share one. A segment with a 10 s burst still exceeds it, and falls back on its
bands: 33 to 40 ms for the standard search over a shower's segment, most of whose high band is the shower.

## In the order that profiles showed it

1. **The standard search with skims off took 320 ms.** Each of 6 million prompts had its time and position gathered and its window
   located, though delayed events are twelve times rarer. Now the planner samples a block of each role, and if the delayed
   side is rarer it looks back from there to drop prompts first. Pairs are still formed forwards, so order and cursors
   have one code path.
2. **That gained only half,** because a delayed event also passes the prompt's cut, found itself at distance 0, and kept
   every such prompt alive. Excluding it took position gathers from 13% of the profile to 5%.
3. **Page faults** were over a fifth of the loose search's profile: buffers of 32,768 events were returned to the system and asked for again.
   Prompts are now paired 2,048 at a time, and `corrowd` keeps freed memory.
4. **Locating windows** was a fifth to a third. Counting lanes for one key at a time is a chain of dependent
   instructions, and bisecting 32 keys in step was no better. A vector of keys counting the values that go by halved it.
   Bisecting in step did pay for a few keys in a cold block, where the misses overlap: 28% of a search with vetoes fell to 10%.
5. **On one-core machines** the standard search with vetoes took 30 ms a node, where 50 a second needs about 12. The skim of
   close neighbours was expected to be nine times smaller than the one at 3 m, and is only half: most of its rows are
   truly close, not accidents. It took this search from about 6.5 to about 4 here.

What is left is cache misses. A segment costs about 60 us when its skims are in the processor's cache and 180 us when
not, mostly in looking up the muon before each of 130 pairs. Guessing the place from the time, instead of bisecting,
changed nothing and was taken out. Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) gave 7 to 25%.
