"""A search that is changed and repeated gives what the changed search would have given at first."""

import corrow
import numpy as np
import pyarrow as pa
import pytest
from corrow.saved import read_origin, read_table

from tests.client.samples import SEARCH, SEARCH_TOML, T0, events, with_column


@pytest.fixture
def snapshot(db):
    return db.load([events(run) for run in (1, 2, 3)])


@pytest.mark.parametrize(("own", "counts"), [({}, [20, 30]), ({"runs": range(1, 3)}, [10, 20])])
def test_a_good_run_list_is_replaced_whole(snapshot, own, counts):
    result = snapshot.search(**SEARCH, **own, good_runs={"1": None})
    assert snapshot.count(**result.search) == len(result) == 10
    assert [snapshot.count(**result.search | {"good_runs": new}) for new in ({"2-3": None}, None)] == counts


def test_the_commands_runs_stay_when_the_list_goes(snapshot, cli, tmp_path):
    (tmp_path / "search.toml").write_text(SEARCH_TOML)
    (tmp_path / "good.txt").write_text("2\n3\n")
    cli("search", "search.toml", "--runs", "1-2", "--good-runs", "good.txt", "-o", "pairs.parquet")
    search = corrow.read_result(tmp_path / "pairs.parquet").search
    assert [snapshot.count(**search), snapshot.count(**search | {"good_runs": None})] == [10, 20]


BY_RUN = "run,scale\n1,1.0\n"
BY_FLAGS = "run,flags,scale\n1,0,1.0\n1,1,2.0\n"


@pytest.mark.parametrize(
    ("old", "new", "answer"),
    [
        (BY_RUN, BY_FLAGS, "5"),
        (BY_FLAGS, BY_RUN, "0"),
        (BY_RUN, "run,flags,scale\n1,1,2.0\n", "no value for run 1, flags 0"),
        (BY_FLAGS, "run,flag,scale\n1,1,2.0\n", "no column `flags`"),
    ],
)
def test_a_tables_new_file_has_its_own_keys(db, cli, tmp_path, old, new, answer):
    (file := tmp_path / "scale.csv").write_text(old)
    db.load(events()).save(tmp_path / "saved.parquet", prompt="energy * scale > 5", tables={"scale": file})
    file.write_text(new)
    status = 0 if answer.isdecimal() else 2
    done = cli("search", "saved.parquet", "--count", "--table", "scale=scale.csv", status=status)
    assert answer in done.stderr if status else done.stdout.split() == [answer]


def test_a_sweep_refuses_two_choices_of_its_data(snapshot):
    own, shared = ({"off": [{"runs": [run]}]} for run in (1, 2))
    with pytest.raises(corrow.InputError, match=r"sweep\[1\] has its own `quality`"):
        snapshot.sweep([SEARCH, SEARCH | {"quality": own}], quality=shared)
    with pytest.raises(corrow.InputError, match="the search has its own `prompt`"):
        snapshot.sweep({"prompt": "energy > {e}", "sweep": {"e": [1]}}, prompt="energy > 3")
    assert snapshot.sweep([{}, {"prompt": "energy > 9", "quality": own}], **SEARCH, quality=own) == [20, 0]


@pytest.mark.parametrize("key", ["runs", "times", "events"])
def test_a_sweep_of_scopes_is_saved(snapshot, tmp_path, key):
    for run in 1, 2:
        (tmp_path / f"{run}.csv").write_text(f"run,event\n{run},0\n")
    value = {"runs": ["{a}"], "times": [[T0, "{a}"]], "events": str(tmp_path / "{a}.csv")}[key]
    values = [T0 + 1, T0 + 10**14] if key == "times" else [1, 2]
    search = {key: value, "good_runs": {"1-2": None}, "sweep": {"a": values}}
    snapshot.save(path := tmp_path / "sweep.parquet", "count", **search)
    counts = read_table(path)["count"].to_pylist()
    assert counts == snapshot.sweep(search) == snapshot.sweep(read_origin(path).search)


@pytest.mark.parametrize("suffix", ["parquet", "root"])
@pytest.mark.parametrize(
    ("old", "new", "saved"), [(True, np.uint8(7), [7, 1]), (2**60 + 1, 0.5, ["0.5", str(2**60 + 1)])]
)
def test_a_comparison_across_a_new_type_is_saved(db, tmp_path, old, new, saved, suffix):
    rows = events(pairs=1)
    before = db.load(rows.append_column("mark", pa.array(np.full(3, old))))
    rows = with_column(rows, "energy", np.float32([1, 5, 1])).append_column("mark", pa.array(np.full(3, new)))
    before.compare(db.reprocess(rows), prompt="energy > 3").save(path := tmp_path / f"changes.{suffix}")
    assert corrow.read_result(path).table["prompt_mark"].to_pylist() == saved
