"""Nodes that share a machine, and so fail together."""

from contextlib import ExitStack

import pytest
from corrow import cli
from corrow.deploy import folder
from corrow.deploy.hosts import Host
from corrow.local import ports

from tests.conftest import running_cluster
from tests.waiting import eventually


def test_init_gives_no_machine_a_second_node(tmp_path, capsys):
    def init(*lines):
        (tmp_path / "hosts").write_text("\n".join(lines))
        return cli.run(["init", str(tmp_path / "site"), str(tmp_path / "hosts")])

    assert init(*"abcde", "e:7500") == 2
    assert "e would have 2 nodes" in capsys.readouterr().err
    assert not (tmp_path / "site").exists()
    assert init(*"abcde") == 0
    assert init("a:7500") == 2
    assert init(*"abcdef") == 0


@pytest.mark.xfail(reason="the catalog's tolerance counts voters, and not their machines")
def test_the_votes_of_one_machine_count_as_one_failure(tmp_path, monkeypatch):
    """Release 0.5.0 made such sites."""
    with ExitStack() as stack:
        claimed = zip([1, 1, 2, 2, 3, 4, 5], ports.claim(7, stack, set()), strict=True)
        hosts = [Host(f"127.0.0.{machine}", port) for machine, port in claimed]
        with monkeypatch.context() as earlier:
            earlier.setattr(folder, "_check_machines", lambda *_: None)
            folder.ClusterFolder(tmp_path).add(hosts)
        assert not folder.ClusterFolder(tmp_path).add(hosts)
        cluster = stack.enter_context(running_cluster(tmp_path, 7, {"cache_bytes": 64 << 20}))
        db = stack.enter_context(cluster.connect())
        status = eventually(lambda: len((now := db.status())["catalog"]["following"]) == 7 and now)
        assert status["catalog"]["tolerates"] == status["redundancy"]["tolerates"] == 1
