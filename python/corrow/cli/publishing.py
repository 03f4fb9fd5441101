"""Commands that give a result or a file a name in the cluster, for everyone to use."""

import shutil
import sys

from corrow.atomic import replacing
from corrow.cli.commands import Commands, Options, connect
from corrow.cli.overview import show, to_the_second
from corrow.errors import InputError


def register(commands: Commands) -> None:
    parser = commands.add("publish", publish)
    parser.add_argument("name", metavar="NAME")
    parser.add_argument(
        "file", metavar="FILE", help="a saved result, search, quality, good-run list or table"
    )
    parser.add_argument("-m", "--message", metavar="TEXT", help="what it is, or what has changed")

    parser = commands.add("published", published)
    parser.add_argument(
        "pattern", metavar="PATTERN", nargs="?", default="*", help='such as "ana.*" or ana.ibd@1'
    )
    parser.add_argument("--json", action="store_true")
    parser.add_argument("-o", "--output", metavar="FILE", help="save a copy of NAME[@VERSION] instead")

    commands.add("unpublish", unpublish).add_argument("name", metavar="NAME@VERSION")


def publish(options: Options) -> None:
    """Save a file as the next version of a name, which everyone can use as corrow://NAME[@VERSION]."""
    print(connect(options).publish(options.name, options.file, options.message))


def published(options: Options) -> None:
    """List what is published, or save a copy of one version."""
    from corrow.display import size

    if options.output:
        return _save_copy(options)
    shown = {"name": str, "version": int, "kind": str, "user": str, "time": to_the_second, "bytes": size}
    show(options, connect(options).published(options.pattern), shown | {"message": str})


def unpublish(options: Options) -> None:
    """Remove one version for good, so that its snapshots can expire. Its number is not used again."""
    connect(options).unpublish(options.name)


def _save_copy(options: Options) -> None:
    from corrow.lineage import note_sources
    from corrow.published import brief_copy_of

    with brief_copy_of(connect(options), options.pattern) as copy:
        if not options.output.lower().endswith(copy.path.suffix):
            raise InputError(f"{copy.url} is a {copy.path.suffix} file, so give -o a name that ends in that")
        with replacing(options.output) as draft:
            shutil.copyfile(copy.path, draft)
            note_sources(options.output, [copy.url])
    print(f"{copy.url} is in {options.output}", file=sys.stderr)
