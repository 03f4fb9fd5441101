"""Nulls, NaN, infinities and the ends of each type give what the reference does, wherever they come from."""

import math
from dataclasses import dataclass
from functools import partial
from itertools import product
from random import Random

import corrow
import numpy as np
import pyarrow as pa
import pytest

from tests.reference import expression, one_value

from .harness import seeds

FLOATS = [0.0, -0.0, 0.5, 1.0, -4.0, 2.0, math.inf, -math.inf, math.nan]
COLUMNS = {
    "flag": (pa.bool_(), [False, True]),
    "mark": (pa.bool_(), [False, True]),
    "tiny": (pa.int8(), [0, 1, -1, 2, 63, 64, -128, 127]),
    "word": (pa.uint32(), [0, 1, 2, 6, 2**32 - 1]),
    "long": (pa.int64(), [0, 1, -1, 2**53 + 1, -(2**63), 2**63 - 1]),
    "huge": (pa.uint64(), [0, 3, 2**63, 2**64 - 1]),
    "short": (pa.float32(), [*FLOATS, 2.0**127]),
    "real": (pa.float64(), [*FLOATS, 2.0**63, -1.7e308, 1.5e308, 5e-324, -2.5]),
}
TABLE = {"by": "slot", "values": {0: 0, 1: 2**53, 2: 1, 3: math.nan}}
UNARY = ["neg", "~", "abs", "floor", "int", *(name for name in one_value.FUNCTIONS if name != "atan2")]
BINARY = [
    "+",
    "-",
    "*",
    "/",
    "//",
    "%",
    "**",
    "&",
    "|",
    "<<",
    ">>",
    "min",
    "max",
    "atan2",
    *one_value.COMPARISONS,
]
EXACT = ["neg", "~", "abs", "floor", "int", "sqrt", "+", "-", "/", "//", "%", "&", ">>", "min", "max"]
PROMPTS = 1500  # With their muons they are enough for a sketch.


@dataclass
class Term:
    text: str
    kind: type
    values: list

    def truths(self):
        return [bool(value) for value in self.values]


def applied(name, *terms):
    if name in ("~", "&", "|", "<<", ">>"):
        terms = [applied("int", term) if term.kind is float else term for term in terms]
    texts, kind = [term.text for term in terms], one_value.kind_of(name, [term.kind for term in terms])
    is_call = name.isalnum() or len(terms) == 1
    text = f"{name.replace('neg', '-')}({', '.join(texts)})" if is_call else f" {name} ".join(texts)
    return Term(f"({text})", kind, [*map(partial(one_value.apply, name, kind), *(t.values for t in terms))])


def constant(value):
    return Term(f"({value})", type(value), [value] * PROMPTS)


class Sample:
    """Each prompt has every column of its own, perhaps from a friend, and perhaps from a muon before it."""

    def __init__(self, cluster, dataset, rng):
        self.rng = rng
        self.own, self.added, self.muons = (
            {name: rng.choices(values, k=PROMPTS) for name, (_, values) in COLUMNS.items()} for _ in range(3)
        )
        slots = rng.choices(range(4), k=PROMPTS)
        has_muon = [rng.random() < 0.7 for _ in slots]
        numbers = [*range(PROMPTS), *range(PROMPTS, 2 * PROMPTS)]
        events = {
            name: pa.array(self.own[name] + self.muons[name], kind) for name, (kind, _) in COLUMNS.items()
        }
        events |= {"run": [1] * len(numbers), "event": numbers, "slot": slots * 2}
        events["time"] = [1000 * (number % PROMPTS) + 10 * (number < PROMPTS) for number in numbers]
        self.snapshot = cluster.connect(dataset).load(
            pa.table(events).filter([True] * PROMPTS + has_muon), set="time = time * 1 ns"
        )
        for name in COLUMNS:
            self.added[name] = [value if rng.random() < 0.7 else None for value in self.added[name]]
            self.muons[name] = [v if has else None for v, has in zip(self.muons[name], has_muon, strict=True)]
        added = {f"my_{name}": pa.array(self.added[name], kind) for name, (kind, _) in COLUMNS.items()}
        friend = cluster.connect(f"{dataset}.mine").add_columns(
            pa.table({"run": [1] * PROMPTS, "event": numbers[:PROMPTS], **added}), of=self.snapshot
        )
        self.cells = [None if slot == 3 else TABLE["values"][slot] for slot in slots]
        self.search = {"prompt": f"event < {PROMPTS}", "friends": [friend], "tables": {"cell": TABLE}}

    def leaves(self, owner="", near=False):
        sources = [(owner, self.own), (f"{owner}my_", self.added), *([("mu_", self.muons)] * near)]
        return [Term(f"{owner}cell", int, self.cells)] + [
            Term(start + name, type(COLUMNS[name][1][0]), values[name])
            for (start, values), name in product(sources, COLUMNS)
        ]

    def value(self, leaves, depth):
        rng = self.rng
        if depth == 0:
            return rng.choice(leaves)
        name, first = rng.choice([*EXACT, "where", "where"]), self.value(leaves, depth - 1)
        second = rng.choice([rng.choice(leaves), constant(rng.choice([0, 1, 2, -1, 0.5]))])
        if name != "where":
            return applied(name, first) if name in UNARY else applied(name, first, second)
        test, kind = self.condition(leaves, 0), float if float in (first.kind, second.kind) else int
        kind = bool if first.kind is second.kind is bool else kind
        chosen = [
            a if holds else b for holds, a, b in zip(test.truths(), first.values, second.values, strict=True)
        ]
        text = f"where({test.text}, {first.text}, {second.text})"
        return Term(text, kind, [value if value is None else kind(value) for value in chosen])

    def condition(self, leaves, depth):
        rng = self.rng
        if depth == 0:
            flag, whole = (rng.choice([each for each in leaves if each.kind is kind]) for kind in (bool, int))
            form = rng.choice(["flag", "flag", "~", "whole", "mask", "value", "isnan", "compare", "compare"])
            value = self.value(leaves, rng.randrange(3))
            match form:
                case "~":
                    return applied("~", flag)
                case "mask":
                    return applied("&", whole, constant(rng.choice([1, 2, 64])))
                case "isnan":
                    return applied("isnan", value)
                case "compare":
                    limit = rng.choice([rng.choice(leaves), constant(rng.choice([0, 1, -1, 0.5]))])
                    return applied(rng.choice(list(one_value.COMPARISONS)), value, limit)
            return (
                value if form == "value" and value.kind is not float else whole if form == "whole" else flag
            )
        one, other = self.condition(leaves, depth - 1), self.condition(leaves, rng.randrange(depth))
        join = rng.choice(["not", "and", "or", "&", "|"])
        if join == "not":
            return Term(f"(not {one.text})", bool, [not holds for holds in one.truths()])
        if join == "&" or (join == "|" and one.kind is other.kind is bool):
            return applied(join, one, other)
        both = zip(one.truths(), other.truths(), strict=True)
        return Term(
            f"(not not ({one.text} {join} {other.text}))", bool, [*map(all if join == "and" else any, both)]
        )


def uses_of(cut):
    """Searches that keep the prompts which pass."""
    yield {"prompt": f"event < {PROMPTS} and {cut}"}
    yield {"classes": {"chosen": cut}, "where": "prompt.chosen"}
    yield {"define": {"chosen": f"where({cut}, 1, 0)"}, "where": "prompt.chosen == 1"}


@pytest.mark.parametrize("seed", seeds(3))
def test_a_condition_holds_where_the_references_does(cluster, dataset, seed):
    rng = Random(seed)
    sample = Sample(cluster, dataset, rng)
    look = {"events": f"event >= {PROMPTS}", "window": ["-20 ns", "0 ns"]}
    near = {"mu": look | {"columns": {name: name for name in COLUMNS}}}
    checked = 0
    for _ in range(250):
        place = rng.choice(["event", "near", "veto"])
        leaves = sample.leaves("" if place == "event" else "prompt.", near=place == "near")
        cut = sample.condition(leaves, rng.randrange(3))
        keys, kept = rng.choice(list(uses_of(cut.text))), cut.truths()
        if place == "near":
            keys = {"near": near, "where": cut.text}
        if place == "veto":
            keys = {"vetoes": [look | {"where": cut.text}]}
            kept = [muon is None or not holds for muon, holds in zip(sample.muons["flag"], kept, strict=True)]
        search = sample.search | keys
        try:
            count = sample.snapshot.count(**search)
        except corrow.InputError:
            continue
        assert count == sum(kept), keys
        for skims in (True, False):
            found = sample.snapshot.search(**search, columns=["prompt_event"], skims=skims).table
            assert found["prompt_event"].to_pylist() == [row for row, holds in enumerate(kept) if holds], keys
        checked += 1
    assert checked > 180


@pytest.mark.parametrize("sides", [("my_word", "tiny"), ("flag", "my_long"), ("my_huge", "my_tiny")])
def test_a_null_hides_no_bits_beside_it(cluster, dataset, sides):
    sample = Sample(cluster, dataset, Random(0))
    leaves = {leaf.text: np.array(leaf.values, float) for leaf in sample.leaves()}

    class Scope:
        name = leaves.get

        def __len__(self):
            return PROMPTS

    either = " | ".join(sides)
    chosen = f"where(mark, {either}, my_flag)"
    for cut in (
        f"({either})",
        chosen,
        f"not {chosen}",
        f"where(my_mark, 2, {chosen})",
        f"where({chosen}, word, 0)",
    ):
        kept = np.flatnonzero(expression.passes(cut, Scope())).tolist()
        for keys, skims in product(uses_of(cut), (True, False)):
            found = sample.snapshot.search(**sample.search | keys, columns=["prompt_event"], skims=skims)
            assert found.table["prompt_event"].to_pylist() == kept, keys


def test_a_bool_that_where_chooses_is_a_bool(cluster, dataset):
    sample = Sample(cluster, dataset, Random(0))
    truths = {leaf.text: np.array(leaf.truths()) for leaf in sample.leaves()}
    chosen, holds = (
        "where(mark, my_flag, my_mark)",
        np.where(truths["mark"], truths["my_flag"], truths["my_mark"]),
    )
    cuts = {
        f"(~{chosen})": ~holds,
        f"(~{chosen} & flag)": ~holds & truths["flag"],
        f"(({chosen} | flag) & mark)": (holds | truths["flag"]) & truths["mark"],
    }
    for cut, kept in cuts.items():
        for keys, skims in product(uses_of(cut), (True, False)):
            found = sample.snapshot.search(**sample.search | keys, columns=["prompt_event"], skims=skims)
            assert found.table["prompt_event"].to_pylist() == np.flatnonzero(kept).tolist(), keys


def is_same(found, expected, tolerance):
    found, expected = one_value.or_nan(found), one_value.or_nan(expected)
    if found != found or expected != expected:
        return found != found and expected != expected
    if found == expected:
        return math.copysign(1, found) == math.copysign(1, expected)
    return isinstance(expected, float) and math.isclose(found, expected, rel_tol=tolerance)


@pytest.mark.parametrize("seed", seeds(1))
def test_each_function_gives_the_references_value(cluster, dataset, seed):
    rng = Random(seed)
    sample = Sample(cluster, dataset, rng)
    leaves = sample.leaves()
    floats = [leaf for leaf in leaves if leaf.text.endswith("real")]
    for name in UNARY + BINARY:
        cases = (
            [[leaf] for leaf in leaves]
            if name in UNARY
            else [floats, *(rng.sample(leaves, 2) for _ in range(30))]
        )
        checked = 0
        for term in (applied(name, *operands) for operands in cases):
            search = sample.search | {"define": {"it": term.text}, "columns": ["prompt_it"]}
            try:
                found = sample.snapshot.search(**search).table["prompt_it"]
            except corrow.InputError:
                continue
            if term.kind is int and pa.types.is_floating(found.type):  # It could have passed 128 bits.
                term.values = [float(one_value.or_nan(value)) for value in term.values]
            tolerance = 0 if name in EXACT else 1e-14
            pairs = zip(found.to_pylist(), term.values, strict=True)
            assert not [pair for pair in pairs if not is_same(*pair, tolerance)][:3], term.text
            checked += 1
        assert checked >= 2, name
