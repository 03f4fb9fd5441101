"""Saves a cluster that has written objects off and removed a user, in the layout of make_fixture.py.

./dev run python -m tests.formats.make_removals tests/formats/removals-N.tar.xz
"""

import sys

from corrow import catalog

from tests.extents import fragments
from tests.formats.events import detector_run
from tests.formats.make_fixture import History, add_users, copy_disks, make


def fill(cluster, folder):
    """Run 1 loses its index, run 2 its raw records, and run 3 nothing."""
    main = History(cluster.connect(), folder)
    files = {}
    for run in (1, 2, 3):
        main.load(detector_run(run, 60))
        files[run] = fragments(cluster.folder).difference(*files.values())
    cluster.down()
    for run, tier in (1, 0), (2, 1):
        for fragment in files[run]:
            if fragment.volume % 2 == tier:
                fragment.erase()
    cluster.start()
    main.db.action("write_off")
    users = add_users(main.db)
    catalog.backup(main.db, folder / "catalog.db")
    copy_disks(cluster, folder)
    return {"datasets": {"main": main.contents}, "users": users}


if __name__ == "__main__":
    make(sys.argv[1], fill)
