"""A good-run list means the runs that it lists, however it was saved. Few of these need a cluster."""

import random
import string

import corrow
import pytest
from corrow.good_runs import GoodRunLists

from tests.client.samples import SEARCH, SEARCH_TOML, events


def runs_in(folder, text, **keys):
    (folder / "good.txt").write_text(text)
    stored = [{"run": run} for run in range(4099, 4105)]
    return GoodRunLists(lambda: stored).restrict({"good_runs": folder / "good.txt", **keys})["runs"]


@pytest.mark.parametrize(
    "text",
    [
        "sep=;\n4100\n4102",
        "Good runs 2026\n\n4100\n4102",
        "Physics list v3, of 2026-01-05 12:30\n4100\n4102",
        "Good runs of 2026,,\n,,\nRun number,,\n4100,,\n4102,,",
        "2026 good runs\nrun\n4100\n4102",
        "2026/01/05 good runs\n4100\n4102",
        "=== Good runs ===\nrun\n4100\n# ----\n4102",
        "run,remark\n4100,\n4102,",
        "Run #4100\n4102",
        "Good runs, reactor on\n4100,\n4102,",
        "\tGood runs\n\t4100\n\t4102",
        ",Good runs\n,4100\n,4102",
        "# Bad runs (removed)\n# 4101\n4100\n4102",
        '"4100"\r\n\r\n"4102"',
        "4100.0\n4102.0",
        "4.100E+03\n4.102E+03",
        "4.100000000000000000e+03\n4.102000000000000000e+03",
        "[4100.0, 4102.0]",
    ],
)
def test_titles_and_forms_change_no_run(tmp_path, text):
    assert runs_in(tmp_path, text + "\n") == [4100, 4102]


@pytest.mark.parametrize(
    "text",
    [
        "Good runs, phase II\n4100\n4101\n4102",
        "Good runs of the far hall\n4100, 4101, 4102",
        "# Good runs\n4100 4101 4102",
        "Good runs,,\n4100,4101,4102",
    ],
)
def test_a_title_that_can_head_no_columns_asks_for_nothing(tmp_path, text):
    assert runs_in(tmp_path, text + "\n") == [4100, 4101, 4102]


@pytest.mark.parametrize(
    "text",
    [
        "Good runs, Bad runs\n4100, 4101\n4102",
        "Good runs, reactor on\n4100\n4101, 4102",
        "Good runs, reactor on\n4100, 4101, 4102",
        "Good runs   Bad runs\n4100   4101\n4102",
        "Good,Bad,Why\n4100,4101\n4102",
        "# good bad\n4100 4101\n4102",
        "good,bad\n# checked\n4100,4101\n4102",
    ],
)
def test_shared_lines_need_consent_below_a_title_that_could_head_them(tmp_path, text):
    with pytest.raises(corrow.InputError, match=r"may head columns.*--ignore-remarks"):
        runs_in(tmp_path, text + "\n")
    assert runs_in(tmp_path, text + "\n", ignore_remarks=True) == [4100, 4101, 4102]


@pytest.mark.parametrize(
    ("text", "line"),
    [
        ("4100\n4102 # failed disk all data lost", 2),
        ("4100 ok\n4102", 1),
        ("4100\n# after the repair\n#4101\n4102", 2),
        ("4100\nPhase II\n4102", 2),
        ("4100,good\n4102,good", 1),
        (",run\n0,4100\n1,4102", 2),
        ("# runs, ok\n4100,1\n4102,1", 2),
        ("4100 # \N{BALLOT X}\n4102", 1),
        ("4100\n\N{CROSS MARK}\n4102", 2),
        ("run events pairs\n4100 5000 7000\n4102 8000 9000", 2),
        ('run,remark\n4100,\n4102,"after 4099, see #12"', 3),
        ("Run #,events\n4100,5000\n#4101,0\n4102,6000", 2),
        ("sep=;\nNotes;Run\nHV at 1500, stable;4100\n;4102", 3),
        ('run remark\n4100 "- 5000 events"\n4102 - since 2026-01-05  # or 4103', 2),
    ],
)
def test_a_later_remark_or_a_further_column_needs_consent(tmp_path, text, line):
    with pytest.raises(corrow.InputError, match=f"line {line}: .*--ignore-remarks"):
        runs_in(tmp_path, text + "\n")
    assert runs_in(tmp_path, text + "\n", ignore_remarks=True) == [4100, 4102]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("run remark\n4100 - 5000 Myonen", "may be a run or part of the remark"),
        ("4099\n4100   -4500 V on the cathode", "may be a run or part of the remark"),
        ("4100, 4102 fine", "may be a run or part of the remark"),
        ("id,events,pairs\n1,5,7", "other columns"),
        ("From;To\n1;\n3;6", "other columns"),
        ("Good,Bad\n1,2\n3,\n4,", "other columns"),
        ("good\tbad\n1\t\n\t2\n3", "other columns"),
        ("4100 4102", "other columns"),
        (",0\n0,4100\n1,4102", "other columns"),
        ("index run\n1 4100\n2 4102", "other columns"),
        ("Good runs, phase II\n4100, 4101\n4102, 4103", "other columns"),
        ("Good runs,Bad runs\n4100,4101\n4102,", "other columns"),
        ("Good runs: 4099\n4100", "may list run 4099"),
        ("r4099\n4100", "may list run 4099"),
        ("ok,4099\nremark,run\nok,4100", "may list run 4099"),
        ("4099 ok\nrun\n4100", "may list run 4099"),
        ("4100\nand 4101-4200", "may list run 4101"),
        ("4100 to 4102", "may list run 4102"),
        *(
            (f"run,remark\n4100,ok\n{cell},ok", "one run or range")
            for cell in ["", "n/a", '"4,101"', "\uff14"]
        ),
        ("#N/A\n4100", "#N/A"),
        ("comment,run\nok,4100\n#3 is off,4102", "may or may not be a row"),
        ('run,remark\n4100,"8 inch\n4101,ok\n4102,5"', "may or may not be a row"),
        ("4.000", "'4.000'"),
        ("4100.5", "'4100.5'"),
    ],
)
def test_no_consent_passes_over_what_may_be_a_run(tmp_path, text, cause):
    with pytest.raises(corrow.InputError, match=cause):
        runs_in(tmp_path, text + "\n", ignore_remarks=True)
    with pytest.raises(corrow.InputError):
        runs_in(tmp_path, text + "\n")


@pytest.mark.parametrize("text", ["4100-4102 events of May", "4100 - 4102 # fine", "4100\N{EN DASH}4102,ok"])
def test_a_range_may_have_a_remark(tmp_path, text):
    assert runs_in(tmp_path, text + "\n", ignore_remarks=True) == ["4100-4102"]


def test_a_list_that_may_end_inside_a_number_is_pointed_out(tmp_path):
    with pytest.warns(match="cut short"):
        assert runs_in(tmp_path, "10\n1") == [10, 1]


def test_each_run_may_have_a_number_sign(tmp_path):
    assert runs_in(tmp_path, "Runs #4100, #4101, #4102\n") == [4100, 4101, 4102]


WORDS = "bad good not runs excluded do use PMT fixed kaputt"


@pytest.mark.parametrize("seed", range(50))
def test_the_words_of_a_remark_change_nothing(tmp_path, seed):
    draw = random.Random(seed)
    runs = sorted(draw.sample(range(4000, 4200), 5))
    forms = [
        draw.choice(["{0}", "{0}", "{0}", "{0}", "{0} # {1}", "{0} {1}", "{0};{1}", "# {1}\n{0}"])
        for _ in runs
    ]

    def words():
        made_up = "".join(draw.choices(string.ascii_letters, k=7))
        return " ".join(draw.choices([made_up, *WORDS.split()], k=4))

    for _ in range(10):
        text = "\n".join(
            [words(), *(form.format(run, words()) for form, run in zip(forms, runs, strict=True)), ""]
        )
        assert runs_in(tmp_path, text, ignore_remarks=True) == runs
        if forms[0].endswith("{0}") and set(forms[1:]) == {"{0}"}:
            assert runs_in(tmp_path, text) == runs
        else:
            with pytest.raises(corrow.InputError, match="--ignore-remarks"):
                runs_in(tmp_path, text)


def test_a_command_a_search_file_and_python_take_the_consent(db, cli, tmp_path):
    snapshot = db.load([events(run) for run in (1, 2, 3)])
    (path := tmp_path / "good.txt").write_text("1\n3 # bad PMT masked\n")
    (tmp_path / "a.toml").write_text(SEARCH_TOML)
    (tmp_path / "b.toml").write_text(SEARCH_TOML + 'good_runs = "good.txt"\nignore_remarks = true\n')
    assert "--ignore-remarks" in cli("search", "a.toml", "--count", "--good-runs", path, status=2).stderr
    for words in ["a.toml", "--good-runs", path, "--ignore-remarks"], ["b.toml"]:
        assert cli("search", *words, "--count").stdout.split() == ["20"]
    keys = SEARCH | {"good_runs": path, "ignore_remarks": True}
    assert snapshot.count(**keys) == len(snapshot.search(**keys).table) == 20
    assert snapshot.sweep([keys, keys | {"runs": [3]}]) == [20, 10]
    with pytest.raises(corrow.InputError, match="ignore_remarks"):
        snapshot.count(**SEARCH, good_runs=path)
