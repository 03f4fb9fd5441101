"""Power cuts while only some nodes have been upgraded."""

import shutil
import signal

from corrow.local.node import end_all
from corrow.text_files import read_toml, write_toml

from tests.catalog import probes

from .test_mixed_releases import mixed, old_program, pytestmark  # noqa: F401
from .test_upgrade import restart
from .transitions import PATIENCE


def test_the_catalog_starts_with_two_empty_disks_of_either_release(mixed):  # noqa: F811
    """The new nodes claim their kernels, as on real machines."""
    cluster = mixed.cluster
    for machine in mixed[:2]:
        config = machine.node.folder / "node.toml"
        write_toml(config, read_toml(config) | {"boot_id": f"kernel {machine.node.id}"})
        restart(machine, shutil.which("corrowd"))
        mixed.recover()
    names = set()
    for emptied in (0, 1), (3, 4):
        names.add(name := f"before-{emptied[0]}")
        probes.commit(cluster, name)
        end_all(cluster.nodes, signal.SIGKILL)
        for node in emptied:
            cluster.nodes[node].wipe()
        for machine in mixed:
            machine.start()
        mixed.recover(PATIENCE)
        assert probes.committed(cluster) == names
