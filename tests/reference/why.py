"""What drops an event, found by running the search again with one more of its steps each time."""

from .pairs import Pairs, places_of


def ladder(spec, clauses):
    """Yields each step, its clause, and the search up to there. `clauses` has each cut's, in a list."""
    so_far = {key: spec[key] for key in spec.keys() & {"classes", "define", "tables"}}

    def cuts(step):
        for count, clause in enumerate(clauses.get(step, []), 1):
            so_far[step] = " and ".join(clauses[step][:count])
            yield step, clause, dict(so_far)

    for key in ["runs", "times", "events"]:
        if key in spec:
            so_far[key] = spec[key]
            yield "prompt", key, dict(so_far)
    yield from cuts("prompt")
    if "window" in spec:
        so_far |= {key: spec[key] for key in spec.keys() & {"window", "shifts"}}
        yield "window", spec["window"], dict(so_far)
        yield from cuts("delayed")
        if spec.get("scope_of") == "both":
            so_far["scope_of"] = "both"
            yield "delayed", "scope_of", dict(so_far)
    so_far["near"] = spec.get("near", {})
    for name, near in so_far["near"].items():
        if near.get("pick") == "all":
            yield "where", f"{name}_count > 0", dict(so_far)
    yield from cuts("where")
    for count, veto in enumerate(spec.get("vetoes", []), 1):
        yield veto["name"], veto.get("events"), so_far | {"vetoes": spec["vetoes"][:count]}


def why(table, spec, clauses, watermark=None):
    """By run and event: the step, the clause, and the events that may be named as the other."""
    answers = {}
    before = Pairs(table, {}, watermark)
    ids = list(zip(*(before.events.columns[name].tolist() for name in ["run", "event"]), strict=True))

    def note(step, clause, prompts, others, spared):
        for prompt, other in zip(prompts, others, strict=True):
            if prompt not in spared:
                answers.setdefault(ids[prompt], (step, clause, set()))[2].add(
                    None if other is None else ids[other]
                )

    def partners(pairs):
        return pairs.rows["prompt"].tolist(), pairs.rows["delayed"].tolist() if "delayed" in pairs.rows else [
            None
        ] * len(pairs)

    for step, clause, search in ladder(spec, clauses):
        after = Pairs(table, search, watermark)
        spared = set(after.rows["prompt"].tolist())
        if "vetoes" in search:
            before = Pairs(table, search | {"vetoes": search["vetoes"][:-1]}, watermark)
            for place in places_of(spec):
                for pairs, rows in before._hits(search["vetoes"][-1], place):
                    note(step, clause, before.rows["prompt"][pairs].tolist(), rows.tolist(), spared)
        else:
            note(step, clause, *partners(before), spared)
        before = after
    note(None, None, *partners(before), ())
    return answers
