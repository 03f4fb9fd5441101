# Outputs forgot some of their sources

**Found by** a tester, in [the last fix of this kind](made-from-a-restricted-result.md). Two were known issues, and the rest came from listing every input and output.

**How it showed.** Once published, these were open though their input was restricted: a search that read a second version of a name beside the first; the file of `corrow why`; whatever had `events` that a restricted friend or dataset chose, by a result, a list of results, a stream or a comparison;
a search with a saved result as its table; the file of `corrow published -o` or `corrow quality scan`, and what used it; a published sweep whose searches each read another version.

**Cause.** Each output gathered its own sources, and only the URLs among them. One list, `published`, was both the citation, which forgets a replaced version, and the rule for hiding, which must not.

**Fix.** `lineage.sources_of` answers for any input. Every search passes `Resolver`, which asks it of all inputs, and `Snapshot._made` begins every origin and adds the one other input, the events of a fetch or a `why`.
What is not cited goes under `made_from`, which only grows, and is published as `uses`. That holds no snapshot, so a result can be published after its chooser's has expired.

A good-run list or table has no place for its sources, and a copy must keep its bytes, so they go into `FILE.sources`. Knowing copies by their content at the cluster was turned down: it misses an edited one, and anybody could hide others' files by restricting a copy.

**Cost.** A search that is repeated with other inputs stays hidden with the earlier ones, until its user takes `made_from` out. A replaced version stays cited if the search holds another table's content. A client of 0.9.0 reads such a result, but can't repeat its search.

**Left.** What a reader copies is theirs: numbers that went through another program, a file moved without its `.sources`, or a result that they load into an open dataset.

**Test.** tests/publishing/test_lineage.py tries each form of input with each output.
