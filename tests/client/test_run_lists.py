"""A good-run list gives its runs however it was saved, or is refused. No cluster is needed."""

import corrow
import pytest
from corrow.good_runs import GoodRunLists


def runs_in(folder, text):
    (folder / "good.txt").write_text(text)
    return GoodRunLists(list).restrict({"good_runs": folder / "good.txt"})["runs"]


@pytest.mark.parametrize(
    "text",
    [
        "sep=;\n4100\n4102",
        "Good runs\n\n4100\n4102",
        "Physics list v3, of 2026-01-05 12:30\n4100\n4102",
        "Good runs of 2026,,\n,,\nRun number,,\n4100,,\n4102,,",
        'run,remark\n4100,"after 4099, see #12"\n4102,',
        "sep=;\nNotes;Run\nHV at 1500, stable;4100\n;4102",
        'run  comment\n4100 "like 4101"\n4102 - since 2026-01-05  # or 4103',
        "2026 good runs\nrun\n4100\n4102",
        "2026-01-05 good runs\n4100\n4102",
        "=== Good runs ===\nrun\n4100\n4102",
        "Run #,Comment\n4100,#3 is off\n#4101,bad\n4102,bad PMT masked",
        'comment,run\nok,4100\n# from here on with Bob\n"#3 is off",4102',
        "Run #4100\n4102",
        "4100 # excluded: 4101\n4102 # bad PMT, masked",
        "4100 # bad PMT\n# Calibration runs (do not use)\n# 4101\n4102",
        "run;remark\n4100;not bad\n4102;noisy channel, excluded",
        "Good runs, reactor on\n4100,\n4102,",
        "\tGood runs\n\t4100\n\t4102",
        ",Good runs\n,4100\n,4102",
        "# bad runs removed\n4100\n4102",
        "# Bad runs (removed)\n4100\n4102",
        "4100\n# bad runs in May were taken off\n4102",
        "Runs #4100,\n #4102",
        'run remark\n4100 "- 5000 events"\n4102 "6000 events"',
        "# bad runs: 4101\n4100\n4102",
        "# 4101 bad run\n4100\n4102",
        "# removed bad run 4101\n4100\n4102",
        "# blacklist applied\n4100\n4102",
        "# made by filter_bad_runs.py\n4100\n4102",
        "# Physics runs, bad runs filtered out\n4100\n4102",
        "# Bad runs:\n# 4101\n4100\n4102",
        "run,comment\n4100,ok\n4102,bad-channel map v2",
        "2026 good runs\nrun comment\n4100 ok\n4102 ok",
        "4100\n# bad runs\n# 4101\n4102",
        "4100\n# bad runs: 4101\n4102\n# bad runs",
        "4100\n# bad runs\n# none\n# good runs\n4102",
        "# Excluded runs:\n#  - 4101 HV trip\n4100\n# bad weather\n4102",
        "4100.0\n4102.0",
        "4.100E+03\n4.102E+03",
        "4.100000000000000000e+03\n4.102000000000000000e+03",
        "[4100.0, 4102.0]",
    ],
)
def test_titles_remarks_and_whole_floats_change_no_run(tmp_path, text):
    assert runs_in(tmp_path, text + "\n") == [4100, 4102]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("4100,good\n4101,bad", "other columns"),
        ("run,status\n4100,good\n4101,bad", "other columns"),
        ("id,events,pairs\n1,5,7", "other columns"),
        ("Good runs: 4099\n4100", "Start a title or a remark with #"),
        ("r4099\n4100", "'r4099'"),
        ("#N/A\n4100", "#N/A"),
        ("comment,run\nok,4100\n#3 is off,4102", "remark in quotes"),
        ("ok,4099\nremark,run\nok,4100", "above its heading"),
        ("4099\nrun\n4100", "'run'"),
        ("Bad runs\n4100", "the runs to keep"),
        ("4100\n# bad runs: HV trips\n4101", "the runs to keep"),
        ("4100\n# bad runs below\n# (not good for physics)\n4101", "the runs to keep"),
        ("# Runs to skip in 2026\nrun\n4100", "the runs to keep"),
        ("run,remark\n4100,ok\n4101,BAD: HV trip", "marks its run as bad"),
        ("# good runs\n4100\n\n# bad runs\n4101", "the runs to keep"),
        ("run,remark\n4100,ok\n# BAD:\n4101,no good", "the runs to keep"),
        ("Bad runs (not good for physics)\n4101", "the runs to keep"),
        ("# Bad runs, excluded from the analysis\n4101", "the runs to keep"),
        ("bad_run\n4101", "the runs to keep"),
        ("Bad run numbers\n4101", "the runs to keep"),
        ("run,remark\n4100,ok\n4101,bad HV", "marks its run as bad"),
        ("Bad runs (no HV)\n4100", "the runs to keep"),
        ("Bad runs after the repair\n4100", "the runs to keep"),
        ("2001 ok\nrun comment\n4102 ok", "above its heading"),
        ("# Bad runs (removed)\n4101\n# Good runs\n4100", "the runs to keep"),
        ("# Bad runs (removed)\n4101\n# Physics runs\n4100", "the runs to keep"),
        ("4100\n4102\n# Bad runs (removed)\n4101", "the runs to keep"),
        ("# Bad runs (removed from the analysis)\n4101", "the runs to keep"),
        ("run remark\n4100 - 5000 events", "range as 4100-5000"),
        ("run comment\n4099 ok\n4100   -4500 V on the cathode", "range as 4100-4500"),
        ("From;To\n1;\n3;6", "other columns"),
        ("Good runs,Bad runs\n1,2\n3,\n4,", "other columns"),
        ("good\tbad\n1\t\n\t2\n3", "other columns"),
        ("run,remark\n1,ok\n2,do not use for physics", "marks its run as bad"),
        ("run,remark\n1,ok\n2,rejected by the shifter", "marks its run as bad"),
        ("run,remark\n1,ok\n2,BAD HV trip", "marks its run as bad"),
        ("run,remark\n1,ok\n2,HV trip - bad", "marks its run as bad"),
        ("4100\n4101 # bad", "marks its run as bad"),
        ("4100\n# Calibration runs (do not use)\n4101", "the runs to keep"),
        ("# Calibration runs (do not use)\n4101\n# Good runs\n4100", "the runs to keep"),
        *(
            (f"4100\n4101 # {words}", "marks its run")
            for words in ["bad: HV trip", "BAD HV trip", "HV - bad"]
        ),
        ("# Bad runs (removed)\n4101\n# OK\n4100", "the runs to keep"),
        ("# Bad runs (removed)\n4101\n\n# Phase II\n4100", "the runs to keep"),
        ("4.000", "'4.000'"),
        ("4100.5", "'4100.5'"),
        ('run,remark\n4100,"8 inch\n4101,ok\n4102,5"', "stray quote"),
        ("run,remark\n4100,ok\n,4101", "lacks its run"),
        ("run remark\n4100 to 4102", "in quotes"),
        ("run remark\n4100, 4102 fine", "in quotes"),
        ("run,remark\n4100,4101,fine", "in quotes"),
    ],
)
def test_what_may_be_a_run_or_a_verdict_is_not_passed_over(tmp_path, text, cause):
    with pytest.raises(corrow.InputError, match=cause):
        runs_in(tmp_path, text + "\n")


def test_a_list_that_may_end_inside_a_number_is_pointed_out(tmp_path):
    with pytest.warns(match="cut short"):
        assert runs_in(tmp_path, "10\n1") == [10, 1]


def test_a_range_beside_a_remark_keeps_its_end(tmp_path):
    assert runs_in(tmp_path, "run remark\n4100 - 4102 all fine\n") == ["4100-4102"]


def test_each_run_may_have_a_number_sign(tmp_path):
    assert runs_in(tmp_path, "Runs #4100, #4101, #4102\n") == [4100, 4101, 4102]


def test_a_range_without_spaces_may_have_any_remark(tmp_path):
    assert runs_in(tmp_path, "run remark\n4100-4102 events of May\n4104 - 4106\n") == [
        "4100-4102",
        "4104-4106",
    ]


@pytest.mark.parametrize(
    "remark", ["calibration source", "HV stable", "physics runs", "after the repairs", "AmBe"]
)
def test_a_remark_that_no_number_counts_leaves_a_range(tmp_path, remark):
    assert runs_in(tmp_path, f"run remark\n4100 - 4102 {remark}\n") == ["4100-4102"]


@pytest.mark.parametrize(
    "remark",
    [
        *["good muon events", "evts", "s live", "keV line", "Hz", "triggers lost"],
        "Ereignisse",
        pytest.param("Myonen", marks=pytest.mark.xfail(strict=True, reason="only English plurals are known")),
    ],
)
def test_a_number_that_may_count_its_remark_ends_no_range(tmp_path, remark):
    with pytest.raises(corrow.InputError, match="may end a range"):
        runs_in(tmp_path, f"run remark\n4100 - 5000 {remark}\n")


def test_a_range_that_holds_the_next_row_may_be_a_count_in_any_language(tmp_path):
    with pytest.raises(corrow.InputError, match="may end a range"):
        runs_in(tmp_path, "run remark\n4100 - 5000 Myonen\n4101 - 300 Myonen\n")


REMARKED = ["4100\n4101 # {}\n", 'run,remark\n4100,ok\n4101,"{}"\n', "run remark\n4100 ok\n4101 {}\n"]


@pytest.mark.parametrize("form", REMARKED)
@pytest.mark.parametrize(
    "remark",
    [
        *[
            "bad data",
            "bad HV trip",
            "Bad data quality",
            "junk data",
            "failed DQ checks",
            "HV trip, bad data",
        ],
        *["bad timing, not fixed", "bad PMT, do not use", "bad data in all channels", "bad data, removed"],
    ],
)
def test_a_longer_remark_may_mark_its_run_as_bad(tmp_path, form, remark):
    with pytest.raises(corrow.InputError, match="marks its run as bad"):
        runs_in(tmp_path, form.format(remark))


@pytest.mark.parametrize("form", REMARKED)
@pytest.mark.parametrize(
    "remark",
    [
        *["bad channel map updated", "bad veto PMT", "failed fan", "bad timing corrected offline"],
        *["bad spills removed", "bad weather but data fine", "not bad", "do not use outer PMTs"],
    ],
)
def test_a_bad_part_or_a_mended_fault_keeps_its_run(tmp_path, form, remark):
    assert runs_in(tmp_path, form.format(remark)) == [4100, 4101]


@pytest.mark.parametrize(
    "text",
    [
        "Good runs, Bad runs\n1, 2\n3,\n4,",
        "First run, Last run\n1, 5\n7,\n8, 12",
        "Good runs, Bad runs\n1, 2\n3\n4",
        "Good runs, calibration\n1, 2\n3,\n4,",
        "Good runs from, to\n1, 5\n7",
        "Von, Bis\n1\n3, 6",
        "Good runs, events\n1\n2, 5000",
    ],
)
def test_ragged_columns_are_refused_with_spaces_too(tmp_path, text):
    with pytest.raises(corrow.InputError):
        runs_in(tmp_path, text)


@pytest.mark.parametrize("rows", ["4100, 4101\n4102, 4103\n4104", "4100\n4101, 4102", "4100-4102, 4103"])
@pytest.mark.parametrize(
    "title",
    [
        *["GoodRuns, BadRuns", "good_runs, calib_runs", "good_list, bad_list", "Runs, Discarded"],
        *["Good run list, Bad run list", "Runs used, Runs not used", "Good runs, calibration"],
    ],
)
def test_two_columns_are_refused_whatever_heads_them(tmp_path, title, rows):
    with pytest.raises(corrow.InputError, match=r"table with other columns|two columns"):
        runs_in(tmp_path, f"{title}\n{rows}\n")


def still_refused(text, reason):
    return pytest.param(text, marks=pytest.mark.xfail(strict=True, raises=corrow.InputError, reason=reason))


@pytest.mark.xfail(strict=True, raises=corrow.InputError, reason="only the usual parts are known")
def test_any_bad_part_keeps_its_run(tmp_path):
    assert runs_in(tmp_path, "4100\n4101 # bad digitizer 3\n") == [4100, 4101]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it seems to be of a part, or mended")
@pytest.mark.parametrize("remark", ["failed disk all data lost", "bad HV, replaced by 4102"])
def test_a_bad_part_may_spoil_its_run(tmp_path, remark):
    with pytest.raises(corrow.InputError, match="marks its run as bad"):
        runs_in(tmp_path, f"4100\n4101 # {remark}\n")


@pytest.mark.parametrize(
    "rows",
    [
        "4100\n4101\n4102\n4103",
        "4100, 4101, 4102\n4103",
        still_refused("4100\n4101,4102\n4103", "it looks like two ragged columns"),
        still_refused("4100, 4101\n4102\n4103", "it looks like two ragged columns"),
        still_refused("4100, 4101, 4102, 4103", "it has a word for each number"),
    ],
)
@pytest.mark.parametrize("title", ["Good runs, reactor on", "Good runs, phase II", "Far hall, physics runs"])
def test_a_title_with_a_comma_heads_no_columns(tmp_path, title, rows):
    assert runs_in(tmp_path, f"{title}\n{rows}\n") == [4100, 4101, 4102, 4103]


@pytest.mark.parametrize("below", ["\n", "\n\n", "\n# -----\n"])
@pytest.mark.parametrize("heading", ["List of good runs", "Phase II", "Gute Runs"])
def test_a_first_part_of_bad_runs_is_refused_whatever_heads_the_next(tmp_path, heading, below):
    with pytest.raises(corrow.InputError, match="is titled '# Bad runs"):
        runs_in(tmp_path, f"# Bad runs (removed){below}4101\n# {heading}{below}4100\n")


@pytest.mark.xfail(strict=True, raises=corrow.InputError, reason="the comment may head a second part")
@pytest.mark.parametrize(
    "rest",
    [
        "4100\n# after the repair\n4102",
        "4100\n4102\n\n# all good, checked in May",
        "# April\n4100\n\n# May\n4102",
    ],
)
def test_a_comment_may_follow_a_note_that_bad_runs_are_gone(tmp_path, rest):
    assert runs_in(tmp_path, f"# Bad runs (removed)\n{rest}\n") == [4100, 4102]


@pytest.mark.parametrize(
    "part", ["PMT 3", "ADC 3", "FEB 12", "OM", still_refused("digitizer 3", "only some parts are known")]
)
def test_a_comment_on_bad_electronics_keeps_its_run(tmp_path, part):
    assert runs_in(tmp_path, f"4100 # bad {part}\n") == [4100]
