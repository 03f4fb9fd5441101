"""Saves a cluster whose memos know more than its backup and its notes, in the layout of make_fixture.py.

./dev run python -m tests.formats.make_memos tests/formats/memos-N.tar.xz
"""

import shutil
import sys

from corrow import catalog
from corrow.deploy.authority import serial_of

from tests.extents import fragments
from tests.formats.events import detector_run
from tests.formats.make_fixture import History, add_users, copy_disks, make
from tests.waiting import eventually


def retire(db, node):
    """Returns its key's serial number."""

    def status():
        return next(each for each in db.status()["nodes"] if each["id"] == node.id)

    db.action("drain", node=node.id)
    eventually(lambda: status()["volumes"] == 0)
    node.stop()
    eventually(lambda: status()["state"] == "down")
    db.action("remove_node", node=node.id)
    return serial_of(node.folder / "node.pem", (node.folder / "authority.pem").read_text())


def fill(cluster, folder):
    """Node 7 is retired before the backup. Node 8, a user and a tag follow it, and the tag's note is lost."""
    main = History(cluster.connect(), folder)
    main.load(detector_run(1, 60))
    cluster.configure(9)
    cluster.start()
    revoked = [retire(main.db, cluster.nodes[7])]
    main.db.add_user("late")
    users = add_users(main.db)
    catalog.backup(main.db, folder / "catalog.db")

    revoked.append(retire(main.db, cluster.nodes[8]))
    main.db.remove_user("late")
    before = fragments(cluster.folder)
    main.note(main.db.snapshot(), "paper")
    cluster.down()
    note = fragments(cluster.folder) - before
    assert len(note) == 3
    for fragment in note:
        fragment.erase()
    copy_disks(cluster, folder)
    for node in cluster.nodes[7:]:
        shutil.rmtree(folder / node.folder.name)
    return {"datasets": {"main": main.contents}, "users": users, "revoked": revoked}


if __name__ == "__main__":
    make(sys.argv[1], fill)
