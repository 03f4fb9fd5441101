"""Flipped bits in the records of a catalog member's database, which etcd itself never notices."""

import re

_NUMBER = rb"[\x80-\xff]*[\x00-\x7f]"


def database_of(node):
    return node.data / "etcd/data/member/snap/db"


def _number(encoded):
    return sum((byte & 127) << 7 * place for place, byte in enumerate(encoded))


def newest_records(content, key):
    """The file also has dead copies of a page, which can't be told from the live one."""
    head = re.escape(bytes([10, len(key)]) + key)
    fields = rb"\x10%b\x18(?P<revision>%b)\x20%b\x2a%b(?P<value>.)" % (_NUMBER, _NUMBER, _NUMBER, _NUMBER)
    found = list(re.finditer(b"(?P<place>.{17})" + head + fields, content, re.DOTALL))
    newest = max((_number(record["revision"]) for record in found), default=0)
    return [record for record in found if _number(record["revision"]) == newest]


def keys_in(content):
    found = re.finditer(rb"\x0a([\x05-\x7f])([a-z]+/[!-~]+)\x10", content)
    return sorted({record[2] for record in found if len(record[2]) == record[1][0]})


def flip(node, keys, part):
    """In the `place`, `revision` or `value` of the keys' newest records. The node must not be running."""
    with database_of(node).open("r+b") as file:
        content = file.read()
        for key in keys:
            for record in newest_records(content, key):
                file.seek(record.start(part))
                file.write(bytes([record[part][0] ^ 1]))


def times_seated(node):
    return node.log.read_text().count("ordered to JOIN")
