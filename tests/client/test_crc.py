import random
import zlib
from itertools import combinations

import numpy as np
import pytest
from corrow import crc


def entries_of(records, then=()):
    """`then` has the lengths of further records."""
    checksums = [*map(zlib.crc32, records), *(0 for _ in then)]
    return crc.carried(np.array(checksums, np.uint32), np.array([*map(len, records), *then], np.uint32))


@pytest.mark.parametrize("then", [[], [0xFEDCBA98] * 40_000], ids=["last", "before 170 TB"])
@pytest.mark.parametrize("lengths", [[0], [5], [3, 0, 1, 16, 255, 4097], [7, 63_000, 17_000_001, 1]])
def test_every_run_of_records_matches_and_no_altered_one(lengths, then):
    records = [random.randbytes(length) for length in lengths]
    entries = entries_of(records, then)
    for start, end in combinations(range(len(records) + 1), 2):
        data = bytearray().join(records[start:end])
        assert crc.matches(memoryview(data), entries[start:end])
        if data:
            data[random.randrange(len(data))] ^= 1 << random.randrange(8)
            assert not crc.matches(memoryview(data), entries[start:end])


def test_many_records_match_only_in_their_order():
    records = [random.randbytes(random.randrange(8, 40)) for _ in range(40_000)]
    entries = entries_of(records)
    assert crc.matches(memoryview(b"".join(records)), entries)
    records[20_000], records[20_001] = records[20_001], records[20_000]
    assert not crc.matches(memoryview(b"".join(records)), entries)
