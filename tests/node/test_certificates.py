"""The certificates that `corrow init` makes."""

from datetime import datetime, timedelta
from unittest import mock

import corrow
from corrow.cli import run
from corrow.config import Config
from corrow.deploy import authority
from corrow.local import LocalCluster
from cryptography import x509

from tests.conftest import running_cluster
from tests.ingest.events import make_run


def test_init_gives_an_older_clusters_certificates_all_dates_and_keeps_their_keys(tmp_path):
    def certificates():
        texts = [path.read_text() for path in sorted(folder.glob("node-*/*.pem"))]
        texts.append(Config.read(folder).authority)
        return [x509.load_pem_x509_certificate(text.encode()) for text in texts]

    def identity(certificate):
        return certificate.subject, certificate.serial_number, certificate.public_key()

    folder, now = tmp_path / "cluster", datetime.now()
    with mock.patch.multiple(authority, _FIRST_DAY=now - timedelta(2), _LAST_DAY=now + timedelta(10950)):
        LocalCluster(folder).configure(5, {})
    before, old_client = certificates(), Config.read(folder)
    kept = {path: path.read_bytes() for path in folder.glob("node-[34]/*.pem")}
    (tmp_path / "hosts").write_text("\n".join(old_client.nodes))
    assert run(["init", str(folder), str(tmp_path / "hosts")]) == 0

    after = certificates()
    assert [*map(identity, after)] == [*map(identity, before)]
    assert all(each.not_valid_before_utc.year < 1970 < 2261 < each.not_valid_after_utc.year for each in after)

    for path, content in kept.items():  # These machines have yet to get their copies.
        path.write_bytes(content)
    with running_cluster(folder, 5, {}) as cluster:
        old_client.write(tmp_path / "old.toml")
        for config in cluster.config, tmp_path / "old.toml":
            with corrow.connect(config) as db:
                assert all(db.through(node).load(make_run(1, 5)).count() == 5 for node in range(5))
        assert all(path.read_bytes() == content for path, content in kept.items())
