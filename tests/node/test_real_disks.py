"""What only a real file system shows. The tests that mount one skip without root and its mkfs."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from corrow.local import LocalCluster

from tests.waiting import eventually


def shell(*words):
    return subprocess.run([*map(str, words)], check=True, capture_output=True, text=True).stdout.strip()


@contextmanager
def mounted(kind, options, image, place):
    """Gives a function that counts the reads which have reached the device."""
    if os.geteuid() or not shutil.which(f"mkfs.{kind}") or not Path("/dev/loop-control").exists():
        pytest.skip(f"needs root, loop devices and mkfs.{kind}")
    shell("truncate", "-s", "300M", image)
    shell(f"mkfs.{kind}", "-q", image)
    shell("mount", "-o", f"loop,{options}", image, place)
    try:
        device = Path(shell("findmnt", "-no", "SOURCE", place)).name
        yield lambda: int(Path("/sys/block", device, "stat").read_text().split()[0])
    finally:
        shell("umount", place)


@pytest.mark.parametrize(("kind", "options"), [("ext4", "rw"), ("btrfs", "compress-force")])
def test_a_label_of_an_earlier_release_is_read_from_the_device(tmp_path, kind, options):
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.configure(5, disks=1)
    disk = cluster.nodes[0].folder / "disk-0"
    with mounted(kind, options, tmp_path / "image", disk) as reads, cluster:
        (disk / "objects").mkdir()
        (disk / "label").write_bytes(b"0123456789abcdef")
        cluster.start()
        for _ in range(3):
            eventually(lambda before=reads(): reads() >= before + 2)  # noqa: B008
        assert (disk / "label").read_bytes().startswith(b"0123456789abcdef")


@pytest.mark.parametrize("closed", ["bays", "bays/one"])
def test_a_disk_beneath_a_folder_that_can_only_be_passed_takes_writes(tmp_path, closed):
    cluster = LocalCluster(tmp_path / "cluster")
    cluster.configure(5, disks=1)
    (tmp_path / "bays/one/objects").mkdir(parents=True)
    config = cluster.nodes[0].folder / "node.toml"
    config.write_text(config.read_text().replace('"disk-0"', f'"{tmp_path}/bays/one"'))
    (tmp_path / closed).chmod(0o111)
    like_a_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)
    try:
        with cluster:
            shell(*like_a_user, "corrow", "up", cluster.folder)
            db = cluster.connect()
            eventually(lambda: [disk["state"] for disk in db.status()["nodes"][0]["disks"]] == ["up", "up"])
    finally:
        (tmp_path / closed).chmod(0o700)
