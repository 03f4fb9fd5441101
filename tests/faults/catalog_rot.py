"""Flipped bits in the records of a catalog member's database, which etcd itself never notices."""

import re

_NUMBER = rb"[\x80-\xff]*[\x00-\x7f]"


def database_of(node):
    return node.data / "etcd/data/member/snap/db"


def _number(encoded):
    return sum((byte & 127) << 7 * place for place, byte in enumerate(encoded))


def newest_records(content, keys):
    """For each, where its parts lie. Dead copies of a page can't be told from the live one."""
    fields = rb"\x10%b\x18(?P<revision>%b)\x20%b\x2a%b(?P<value>.)" % (_NUMBER, _NUMBER, _NUMBER, _NUMBER)
    after_key, found = re.compile(fields, re.DOTALL), {key: [] for key in keys}
    for head in re.finditer(rb"\x0a(?=([\x05-\x7f])[a-z])", content):
        end = head.end(1) + head[1][0]
        if (key := content[head.end(1) : end]) in found and (record := after_key.match(content, end)):
            parts = {"place": head.start() - 17} | {
                part: record.start(part) for part in ("revision", "value")
            }
            found[key].append((_number(record["revision"]), parts))
    for records in found.values():
        newest = max((revision for revision, _ in records), default=0)
        yield from (parts for revision, parts in records if revision == newest)


def keys_in(content):
    found = re.finditer(rb"\x0a([\x05-\x7f])([a-z]+/[!-~]+)\x10", content)
    return sorted({record[2] for record in found if len(record[2]) == record[1][0]})


def flip(node, keys, part):
    """In the `place`, `revision` or `value` of the keys' newest records. The node must not be running."""
    with database_of(node).open("r+b") as file:
        content = file.read()
        for record in newest_records(content, keys):
            file.seek(record[part])
            file.write(bytes([content[record[part]] ^ 1]))


def times_seated(node):
    return node.log.read_text().count("ordered to JOIN")
