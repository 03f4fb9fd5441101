"""Tables by run and module, by channel and by ranges of runs; and what a file or a Series says it is for."""

import json

import corrow
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from corrow import InputError
from corrow.config import Config
from corrow.wire import Call, Node

from . import random_events
from .harness import check_search, ingest, seeds
from .random_events import EPOCH, SECOND
from .random_quantities import QuantitySearches

GAINS = {(1, 0): 1.0, (1, 1): 2.0, (2, 0): 3.0, (2, 1): 4.0, (3, 0): 3.0, (3, 1): 5.0}
BY_BOTH = {"by": ["run", "module"], "values": GAINS}


@pytest.fixture
def snapshot(db):
    """A second apart: runs 1 to 3, each with an event in module 0 and one in module 1."""
    columns = {"time": EPOCH + np.arange(6) * SECOND, "run": [1, 1, 2, 2, 3, 3], "event": range(6)}
    columns |= {"module": [0, 1] * 3, "channel": [7, 900, 7, -1, 7, 8], "energy": [1.0, 3.0] * 3}
    return db.load(pa.table(columns | {"x": [0.0] * 6, "y": [0.0] * 6, "z": [500.0, 12000.0] * 3}))


def looked_up(snapshot, table):
    return snapshot.search(tables={"k": table}, define={"c": "k"}).table["prompt_c"].to_pylist()


@pytest.fixture
def file(tmp_path):
    def write(text, name="table.csv"):
        (tmp_path / name).write_text(text)
        return tmp_path / name

    return write


@pytest.mark.parametrize("segment_rows", [1, 3, 4_194_304])
def test_random_searches_with_keys(make_cluster, segment_rows):
    cluster = make_cluster(segment_rows=segment_rows)
    for seed in seeds(2):
        rng = np.random.default_rng([segment_rows, seed])
        sample = random_events.dense(rng, min(400, 100 * segment_rows))
        snapshot = ingest(cluster.connect(f"seed-{seed}"), rng, sample.table)[-1]
        found = 0
        for number in range(25):
            searches = QuantitySearches(f"keys {segment_rows} {seed} {number}", sample)
            spec, value = searches.draw(), searches.values
            ranges = {
                module: searches.pick(["0-999"], ["0-100", "101", "102-999"]) for module in range(-2, 3)
            }
            by_both = {f"{runs}, {module}": value() for module in ranges for runs in ranges[module]}
            spec["tables"] |= {
                "scale": {"by": ["run", "module"], "values": by_both},
                "curve": {"by": "flags", "values": {flags: value() for flags in [0, 1, 2, 3, 6]}},
                "shape": {
                    "by": ["module", "z"],
                    "edges": [[-15000, 0, 2000]],
                    "values": {"-2--1": value(2), "0-2": value(2)},
                },
            }
            found += bool(check_search(snapshot, sample.table, spec, f"seed {seed}, search {number}"))
        assert found >= 5


def test_every_form_gives_the_same_table(snapshot, file):
    rows = "".join(f"{run},{module},{gain}\n" for (run, module), gain in GAINS.items())
    series = pd.Series(GAINS).rename_axis(["run", "module"])
    ranges = {(range(2, 4), 0): 3, ("1", 0): 1, "1, 1": 2, (2, 1): 4, "3-9,1": 5}
    for table in [
        BY_BOTH,
        BY_BOTH | {"values": ranges},
        BY_BOTH | {"values": {1: {0: 1, 1: 2}, "2": {"0": 3, "1": 4}, 3: {0: 3, 1: 5}}},
        BY_BOTH | {"values": series.swaplevel().iloc[::-1]},
        BY_BOTH | {"values": series.unstack()},
        {"values": series},
        file("run,module,k\n" + rows),
        file("RUN;MODULE;GAIN\n" + rows.replace(",", ";").replace(".", ","), "german.csv"),
        file("run,module,k,fits,remark\n" + rows.replace("\n", ",12,fine\n"), "more.csv"),
        file("run_first,run_last,module,k\n1,1,0,1\n2,3,0,3\n1,1,1,2\n2,2,1,4\n3,9,1,5\n", "ranges.csv"),
        {"by": ["run", "energy"], "edges": [0, 2, 4], "values": {1: [1, 2], 2: [3, 4], 3: [3, 5]}},
        file(
            "run,energy_low,energy_high,k\n" + rows.replace(",0,", ",0,2,").replace(",1,", ",2,4,"), "map.csv"
        ),
    ]:
        assert looked_up(snapshot, table) == list(GAINS.values()), table
    by_channel = {"by": "channel", "values": {-1: 1, 7: 2, 8: 3, 900: 4}}
    for table in [by_channel, file("channel,gain\n900,4\n-1,1\n7,2\n8,3\n")]:
        assert looked_up(snapshot, table) == [2, 4, 2, 1, 2, 3]


def test_a_row_of_a_file_may_have_a_range_of_each_key(snapshot, file):
    text = "run_first,run_last,module_first,module_last,k\n1,2,0,1,1\n3,3,0,0,2\n3,9,1,4,3\n"
    assert looked_up(snapshot, file(text)) == [1, 1, 1, 1, 2, 3]


def test_a_saved_result_and_a_search_file_hold_keys(snapshot, cli, file, tmp_path):
    file("run_first,run_last,module,gain\n1,3,0,1\n1,2,1,2\n3,3,1,5\n", "gain.csv")
    file('prompt = "gain > 1"\n[tables]\ngain = "gain.csv"\n', "file.toml")
    inline = '[tables.gain]\nby = ["run", "module"]\nvalues = { "1-3, 0" = 1, "1-2, 1" = 2, "3, 1" = 5 }\n'
    file('prompt = "gain > 1"\n' + inline, "inline.toml")
    cli("search", "file.toml", "-o", "saved.parquet")
    for name in ["file.toml", "inline.toml", "saved.parquet"]:
        assert cli("search", name, "--count").stdout == "3\n"
    saved = corrow.read_result(tmp_path / "saved.parquet").search
    assert saved["tables"] == corrow.read_search(tmp_path / "inline.toml")["tables"]


def test_a_key_in_reach_must_be_in_the_table_whatever_the_cuts(snapshot):
    def without(*keys):
        return {"k": BY_BOTH | {"values": {key: gain for key, gain in GAINS.items() if key not in keys}}}

    for tables, missing in [
        (without((2, 1)), "run 2, module 1"),
        (without((1, 1), (2, 1), (3, 1)), "run ., module 1"),
        (without((2, 0), (3, 0)), "run [23], module 0"),
        (without((3, 0), (3, 1)), "run 3"),
        ({"k": {"by": "channel", "values": {-1: 1, 7: 1, 900: 1}}}, "channel 8"),
        ({"k": {"by": "channel", "values": dict.fromkeys([900, *range(-1, 400, 2)], 1)}}, "channel 8"),
        ({"k": {"by": "channel", "values": {"0-900": 1}}}, "channel -1"),
    ]:
        for cut in ["k > 0", "energy * k > 1000", "module == 0 and k > 0"]:
            with pytest.raises(InputError, match=f"tables.k: there is no value for {missing}"):
                snapshot.count(prompt=cut, tables=tables)
            with pytest.raises(InputError, match=f"no value for {missing}"):
                snapshot.sweep([{"prompt": cut}, {"prompt": cut + "1"}], tables=tables)
    for channels in [[-1, 7, 8, 900], [8, 900, *range(-1, 400, 2)]]:
        assert (
            snapshot.count(
                prompt="k > 0", tables={"k": {"by": "channel", "values": dict.fromkeys(channels, 1)}}
            )
            == 6
        )
    pairs = {"tables": without((2, 1)), "runs": [1], "prompt": "k > 0"}
    assert snapshot.count(**pairs, window=[0, 5 * SECOND]) == 9
    assert snapshot.count(**pairs, window=[0, SECOND], delayed="k > 0") == 2
    with pytest.raises(InputError, match="run 2, module 1"):
        snapshot.count(**pairs, window=[0, 2 * SECOND], delayed="k > 0")
    assert snapshot.count(prompt="k > 0", tables={"k": BY_BOTH | {"values": GAINS | {(2, 1): None}}}) == 5


def test_bad_keys_name_their_cause(snapshot, file):
    for table, cause in [
        (BY_BOTH | {"values": {1: 1.0}}, "for each of run, module; not 1"),
        (BY_BOTH | {"values": {(1, 0.5): 1.0}}, "a whole number"),
        (BY_BOTH | {"values": GAINS | {"1-2, 1": 1}}, "run 1, module 1 is listed twice"),
        (BY_BOTH | {"values": {"3-1, 0": 1}}, "range of run from 3 to 1 is reversed"),
        (BY_BOTH | {"values": {(n, n): 1 for n in range(2000)}}, "all combinations .* over the limit"),
        ({"by": "energy", "values": {1: 1.0}}, "float, so a table needs `edges`"),
        ({"by": "chanel", "values": {1: 1.0}}, "no column `chanel`.*`channel`"),
        ({"by": ["run", "z"], "edges": [0, 5000], "values": {1: [1, 2]}}, "a number for each bin"),
        ({"by": "run", "values": pd.Series([1.0, 2, 3, 4])}, "only numbers its rows"),
        (file("run,crate,k\n1,1,1\n1,2,1\n"), "2 rows for run = 1. If another column"),
        (file("run,module,k\n1,0,1\n2,0,1\n3,0,1\n", "one.csv"), "no value for run ., module 1"),
        (file("run,z_low,z_high,k\n1,0,20000,1\n", "map.csv"), "no value for run 2"),
        ({"by": "z", "file": file("run,z_low,z_high,k\n1,0,20000,1\n", "map.csv")}, "no value for run 2"),
        (file("run,z_low,z_high,k\n1.5,0,inf,a\n2,,1,b\n", "all.csv"), "`run`.*`z_high`.*`z_low`.*`k`"),
    ]:
        with pytest.raises(InputError, match=f"(?s){cause}"):
            looked_up(snapshot, table)


def test_a_series_goes_by_its_index(snapshot):
    frame = pd.DataFrame({"energy": [3.0, 1.0], "run": 1, "k": [2.0, 1.0]})

    def binned(edges, right=False):
        return frame.groupby(pd.cut(frame["energy"], edges, right=right), sort=False, observed=True)[
            "k"
        ].mean()

    for more in [{}, {"edges": [0, 2, 4]}, {"edges": [["0 keV", "2000 keV", "4 MeV"]]}]:
        assert looked_up(snapshot, {"by": "energy", "values": binned([0, 2, 4])} | more) == [1, 2] * 3
    for edges, values, cause in [
        ([0, 1, 4], binned([0, 2, 4]), "have the edges"),
        ([0, 2, 4, 6], binned([0, 2, 4, 6]), "have the edges"),
        ([0, 2, 4], binned([0, 2, 4], right=True), "right=False"),
        ([0, 2, 4], frame.sort_values("energy")["k"], "out of order"),
    ]:
        with pytest.raises(InputError, match=cause):
            looked_up(snapshot, {"by": "energy", "edges": edges, "values": values})


def test_edges_in_bare_metres_or_seconds_are_refused(snapshot, file):
    start = EPOCH // SECOND
    for of, edges, unit in [("r", [0, 10, 18], "m"), ("time", [start, start + 1, start + 9], "s")]:
        rows = f"{edges[0]},{edges[1]},1\n{edges[1]},{edges[2]},2\n"
        for table in [{"by": of, "edges": edges, "values": [1, 2]}, file(f"{of}_low,{of}_high,k\n{rows}")]:
            with pytest.raises(InputError, match=f'no unit.*"{edges[2]} {unit}"'):
                looked_up(snapshot, table)
        with pytest.raises(InputError, match="no unit"):
            snapshot.histogram({"of": f"prompt.{of}", "edges": edges})
        expected = [1, 2] * 3 if of == "r" else [1, 2, 2, 2, 2, 2]
        assert looked_up(snapshot, file(f"{of}_low ({unit}),{of}_high ({unit}),k\n{rows}")) == expected
    pairs = {"window": ["0 s", "1 s"]}
    with pytest.raises(InputError, match=r"axes\[1\].range: these edges have no unit"):
        snapshot.histogram(
            [{"of": "prompt.energy", "edges": [0, 9]}, {"of": "dt", "bins": 2, "range": [0, 2]}], **pairs
        )
    assert snapshot.histogram({"of": "dt", "edges": ["0 ns", "2 ns"]}, **pairs).sum() == 0
    assert snapshot.histogram({"of": "prompt.z", "edges": [0, 600]}).sum() == 3
    dates = "time_low,time_high,k\n2023-01-01,2023-11-14T22:13:21,1\n2023-11-14T22:13:21,2024-01-01,2\n"
    assert looked_up(snapshot, file(dates)) == [1, 2, 2, 2, 2, 2]


def test_the_server_reads_keys_as_the_manual_writes_them(cluster, snapshot):
    def sent_as_it_is(table):
        search = {"tables": {"k": table}, "define": {"c": "k"}}
        request = {"op": "search", "dataset": snapshot.db.dataset, "snapshot": snapshot.id, "search": search}
        config = Config.read(cluster.config)
        pages = Call(Node(config.nodes[0], config)).download(json.dumps(request).encode())
        return [value for batch, _ in pages for value in batch["prompt_c"].to_pylist()]

    for table in [
        {"by": "run", "values": {"1-2": 1.5, "3": 2.5}},
        {"by": ["run", "module"], "values": {"1, 0-1": 1.5, "2 - 3,0": 2.5, "2-3, 1": 3.5}},
        {"by": "channel", "values": {"-9--1": 1.5, "0-900": 2.5}},
        {"by": ["run", "z"], "edges": ["0 m", "9 m", "19 m"], "values": {"1": [1, 2], "2-3": [3, 4]}},
    ]:
        assert sent_as_it_is(table) == looked_up(snapshot, table)
    for key in ["1", "1, 0, 0", "1, x", "1-, 0", ""]:
        with pytest.raises(InputError, match="for each of the table's 2 keys"):
            sent_as_it_is(BY_BOTH | {"values": {key: 1}})
