"""The server's bundle runs the main job from anywhere, with nothing of the checkout or its environment."""

import subprocess
import tarfile
from pathlib import Path

CHECKOUT = Path(__file__).parents[2]


def test_the_bundle_does_the_main_job_on_its_own(make_cluster, tmp_path, monkeypatch):
    subprocess.run([CHECKOUT / "deploy" / "bundle", tmp_path / "made"], check=True)
    with tarfile.open(tmp_path / "made" / "corrow-server.tar.gz") as archive:
        archive.extractall(tmp_path / "moved", filter="tar")
    programs = tmp_path / "moved" / "corrow-server" / "bin"
    unit = (programs.parent / "corrowd.service").read_text().replace("/opt/", f"{tmp_path}/moved/")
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
