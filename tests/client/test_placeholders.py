"""A sweep's value is one value wherever it stands."""

import pytest
from corrow import sweeps


@pytest.mark.parametrize(
    ("text", "value", "expected"),
    [
        ("energy > {a}**2", -2, "energy > (-2)**2"),
        ("energy > {a} ** 2", -1e-07, "energy > (-1e-07) ** 2"),
        ("rho**2 < {a}**2", "2 m", "rho**2 < (2 m)**2"),
        ("energy > {a}**2", 2, "energy > 2**2"),
        ("z > {a} m", -2, "z > -2 m"),
        ("z > {a}", "-2 m", "z > -2 m"),
        ("energy > 2 * {a}", "1 + 2", "energy > 2 * (1 + 2)"),
        ("energy > 9 - {a}", "x-1", "energy > 9 - (x-1)"),
        ("{a} and good", "x > 0 m or y > 0 m", "(x > 0 m or y > 0 m) and good"),
        ("good and not {a}", "muon or noise", "good and not (muon or noise)"),
        ("{a}and good", "muon or x == 2", "(muon or x == 2)and good"),
        ("{a} == 1", "not good", "(not good) == 1"),
        ("good == {a}", True, "good == true"),
        ("energy {a} 2", "<=", "energy <= 2"),
        ("energy > 1 {a}", "and not muon", "energy > 1 and not muon"),
        ("energy > 1{a}", "", "energy > 1"),
        ("{a} energy > 1", "good and", "good and energy > 1"),
        ("{a} muon", "not", "not muon"),
        ("{a}.energy > 1", "prompt", "prompt.energy > 1"),
        ("energy > 1e{a}", -3, "energy > 1e-3"),
        ("max({a}) > 1", "x, y", "max(x, y) > 1"),
    ],
)
def test_in_an_expression(text, value, expected):
    assert sweeps.listed({"prompt": text, "sweep": {"a": [value]}}, {}) == [{"prompt": expected}]


def test_other_text_stays_as_it_is():
    def search(a, whole):
        veto = {"name": f"after {a}", "events": f"not {whole}", "window": ["-1 ms", 0]}
        tables = {"k": f"{a}/k.csv", "j": {"by": [f"2 * {whole}"]}}
        return {"runs": [f"{a} "], "vetoes": [veto], "tables": tables}

    assert sweeps.listed(search("{a}", "{a}") | {"sweep": {"a": ["1-3"]}}, {}) == [search("1-3", "(1-3)")]
    assert sweeps.listed({"window": (0, "{a} ms"), "sweep": {"a": [2]}}, {}) == [{"window": [0, "2 ms"]}]


@pytest.mark.parametrize("key", ["friends", "events"])
def test_names_of_tags_and_files_get_no_parentheses(key):
    assert sweeps.listed({key: "psd@{a}", "sweep": {"a": ["paper-2027"]}}, {}) == [{key: "psd@paper-2027"}]


@pytest.mark.parametrize(
    ("search", "value", "expected"),
    [
        (lambda text: {"tables": {"k": {"edges": [[f"-{text}", 9]]}}}, "2 m - 1 m", "(2 m - 1 m)"),
        (lambda text: {"tables": {"k": {"edges": [f"{text} 12:00"]}}}, "2026-01-05", "2026-01-05"),
        (lambda text: {"tables": {"edges": f"a/{text}"}}, "1-3", "1-3"),
        (lambda text: {"per": f"2 * {text}"}, "1 h + 1 s", "(1 h + 1 s)"),
        (lambda text: {"per": [[f"{text}-01", 0]]}, "2026-02", "2026-02"),
        (lambda text: {"quality": {"longest_gap": f"2 * {text}"}}, "1 s + 1 ms", "(1 s + 1 ms)"),
    ],
)
def test_limits_are_expressions_unless_they_are_dates(search, value, expected):
    assert sweeps.listed(search("{a}") | {"sweep": {"a": [value]}}, {}) == [search(expected)]
