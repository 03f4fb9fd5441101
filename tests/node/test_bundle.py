"""The server's bundle runs the main job from anywhere, with nothing of the checkout or its environment."""

import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

CHECKOUT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bundle")
    subprocess.run([CHECKOUT / "deploy" / "bundle", folder / "made"], check=True)
    with tarfile.open(folder / "made" / "corrow-server.tar.gz") as archive:
        archive.extractall(folder / "moved", filter="tar")
    return folder / "moved" / "corrow-server"


def test_no_file_names_the_builders_environment(bundle):
    prefix = Path(os.environ["CONDA_PREFIX"])
    names = {bytes(prefix), bytes(prefix.resolve())}
    files = [file for file in bundle.rglob("*") if file.is_file()]
    assert [file.name for file in files if any(name in file.read_bytes() for name in names)] == []


def test_openssl_looks_for_its_configuration_and_plug_ins_where_nobody_can_put_them(bundle):
    script = """
import ctypes, sys
library = ctypes.CDLL(sys.argv[1])
library.OPENSSL_info.restype = ctypes.c_char_p
for kind in 1001, 1002, 1003:  # The folders of the configuration, engines and modules.
    print(library.OPENSSL_info(kind).decode())
"""
    (library,) = bundle.glob("lib/libcrypto.so*")
    folders = subprocess.check_output([sys.executable, "-I", "-S", "-c", script, library], text=True).split()
    assert [folder[:7] for folder in folders] == ["/proc/0"] * 3


def test_the_bundle_does_the_main_job_on_its_own(make_cluster, bundle, monkeypatch):
    programs = bundle / "bin"
    unit = (programs.parent / "corrowd.service").read_text().replace("/opt/", f"{bundle.parent}/")
    settings = dict(line.split("=", 1) for line in unit.splitlines() if "=" in line)
    assert settings["ExecStart"].split()[0] == str(programs / "corrowd")
    monkeypatch.setenv(*settings["Environment"].split("="))

    cluster = make_cluster()
    load = ["--run-seconds=20", "--reactor-per-day=86400", "--raw-bytes=50", f"--config={cluster.config}"]
    subprocess.run(["corrow-sim", *load], check=True)
    db = cluster.connect()
    pairs = (
        db.snapshot().search(delayed="1.9 <= energy <= 2.5", window=[0, "1 ms"], where="distance < 1 m").table
    )
    assert sum(map(len, db.fetch(pairs["prompt_address"]))) == len(pairs) > 5

    mapped = Path(f"/proc/{cluster.nodes[0].pid}/maps").read_text().splitlines()
    libraries = {Path(line.split()[-1]) for line in mapped if ".so" in line}
    foreign = {path.name.split(".")[0] for path in libraries if not path.is_relative_to(programs.parent)}
    assert {name for name in foreign if not name.startswith(("ld-", "libnss"))} <= {
        "libc", "libm", "libdl", "librt", "libpthread", "libresolv", "libutil",
    }  # fmt: skip
