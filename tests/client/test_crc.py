import random
import zlib

import pytest
from corrow import crc


@pytest.mark.parametrize("lengths", [[], [0], [5], [3, 0, 1, 16, 255, 4097], [7, 63_000, 17_000_001, 1]])
def test_combining_gives_the_crc_of_the_whole(lengths):
    records = [random.randbytes(length) for length in lengths]
    checksums = [zlib.crc32(record) for record in records]
    assert crc.combined(checksums, lengths) == zlib.crc32(b"".join(records))
