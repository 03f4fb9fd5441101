"""What uproot would pass over or misread in a ROOT file is refused. No cluster is needed."""

import struct

import awkward as ak
import corrow
import numpy as np
import pytest
import uproot
import xxhash
from uproot.writing import _cascade, _cascadentuple

from tests.client.test_sources import read, refused_columns

EVENTS = ak.Array({"event": np.arange(9)})


def text(value):
    return bytes([len(value)]) + value.encode()


def counted(data):
    return struct.pack(">I", len(data) | 0x40000000) + data


def versioned(version, *parts):
    return counted(struct.pack(">H", version) + b"".join(parts))


def pointer(kind, data):
    return counted(b"\xff\xff\xff\xff" + kind.encode() + b"\0" + data)


TOBJECT = struct.pack(">HII", 1, 0, 0x03000000)


def named(name, title=""):
    return versioned(1, TOBJECT, text(name), text(title))


def friend_streamer():
    """uproot can't write friends, so ROOT's description of the class is spelt out."""

    def member(kind, version, name, code, size, type_name, more=b""):
        element = versioned(4, named(name), struct.pack(">4i", code, size, 0, 0), bytes(20), text(type_name))
        return pointer(kind, versioned(version, element, more))

    members = [
        member("TStreamerBase", 3, "TNamed", 67, 0, "BASE", struct.pack(">i", 1)),
        member("TStreamerString", 2, "fTreeName", 65, 24, "TString"),
        member("TStreamerBasicType", 2, "fOwnFile", 18, 1, "bool"),
    ]
    array = pointer("TObjArray", versioned(3, TOBJECT, text(""), struct.pack(">ii", 3, 0), *members))
    info = versioned(9, named("TFriendElement"), struct.pack(">Ii", 0, 2), array)
    return _cascade.RawStreamerInfo(None, pointer("TStreamerInfo", info) + b"\0", "TFriendElement", 2)


def write_trees(path, befriend):
    """As after `events->AddFriend("reco")`."""
    friend = pointer("TFriendElement", versioned(2, named("reco"), text("reco"), b"\0"))
    friends = pointer("TList", versioned(5, TOBJECT, text(""), struct.pack(">i", 1), friend, b"\0"))
    with uproot.recreate(path) as file:
        file.mktree("reco", {"energy": np.arange(8.0)})
        folder, add = file._cascading, file._cascading.add_object

        def add_with_friend(sink, kind, name, title, data, _size, **options):
            data = counted(
                data[4:-12] + friends + data[-8:]
            )  # It ends with fFriends, fUserInfo and fBranchRef.
            return add(sink, kind, name, title, data, len(data), **options)

        if befriend:
            folder.add_object = add_with_friend
            file.file._cascading.streamers.update_streamers(file.file.sink, [friend_streamer()])
        file.mktree("events", {"event": np.arange(8)})
    with uproot.open(path, minimal_ttree_metadata=False) as file:
        found = [each.member("fTreeName") for each in file["events"].member("fFriends") or ()]
        assert found == ["reco"] * befriend
    return f"{path}:events"


def test_friends_are_left_out_only_by_request(tmp_path):
    assert read(write_trees(tmp_path / "alone.root", befriend=False)).column_names == ["event"]
    tree = write_trees(tmp_path / "a.root", befriend=True)
    assert refused_columns(tree) == ["friend_trees"]
    assert (
        read(tree, skip="friend_trees").column_names == read(tree, columns="event").column_names == ["event"]
    )


ENERGIES = np.array([9.5, 8.5, 7.5, 6.5], np.float32)


def write_with_checksums(path, monkeypatch):
    """uproot writes none, so they are added by hand: after the page, marked by a negative count."""
    columns = {"event": np.arange(4), "energy": ENERGIES}
    add, describe = _cascadentuple.NTuple.add_rblob, _cascadentuple.NTuple_PageDescription

    def add_with_checksum(self, sink, data, size):
        if isinstance(data, np.ndarray):  # A page, and no envelope.
            data, size = (
                data.tobytes() + struct.pack("<Q", xxhash.xxh3_64_intdigest(data.tobytes())),
                size + 8,
            )
        return add(self, sink, data, size)

    with monkeypatch.context() as patch, uproot.recreate(path, compression=uproot.ZLIB(0)) as file:
        patch.setattr(_cascadentuple.NTuple, "add_rblob", add_with_checksum)
        patch.setattr(_cascadentuple, "NTuple_PageDescription", lambda count, place: describe(-count, place))
        file.mkrntuple("events", columns)
    with uproot.open(path) as file:
        pages = [column.pages[0] for column in file["events"].page_link_list[0]]
    whole = path.read_bytes()
    for page in pages:
        start, end = page.locator.offset, page.locator.offset + page.locator.num_bytes
        assert page.has_checksum
        assert struct.unpack_from("<Q", whole, end)[0] == xxhash.xxh3_64_intdigest(whole[start:end])
    return path


def test_a_page_that_fails_its_checksum_is_refused(tmp_path, monkeypatch):
    path = write_with_checksums(tmp_path / "a.root", monkeypatch)
    assert read(path)["energy"].to_pylist() == ENERGIES.tolist()
    whole = bytearray(path.read_bytes())
    whole[whole.index(ENERGIES.tobytes()) + 7] ^= 0x01
    path.write_bytes(whole)
    with pytest.raises(corrow.InputError, match=r"'energy': its page .* fails its checksum"):
        read(path)
    assert len(read(path, skip="energy")) == 4


class Deferred(_cascadentuple.NTuple_Column_Description):
    def __init__(self, column, first_element):
        super().__init__(column.type_num, column.bits_on_disk, column.field_id, 0x01, 0)
        self.first_element = first_element

    def serialize(self):
        return super().serialize() + struct.pack("<q", self.first_element)


def write_late(path, values):
    """Three events without `dir`, and six with it. Gives what the file holds for all nine."""
    late = ak.to_packed(ak.with_field(EVENTS[3:], ak.from_numpy(values, regulararray=True), "dir"))
    first_element = 3 * values[0].size
    with uproot.recreate(path) as file:
        ntuple = file.mkrntuple("events", ak.to_packed(EVENTS[:3]))
        writer, wider = ntuple._cascading, _cascadentuple.NTuple_Header(0, "events", "", late.layout.form)
        writer._footer.extension_field_record_frames = wider._field_records[
            len(writer._header._field_records) :
        ]
        writer._footer.extension_column_record_frames = [Deferred(wider._column_records[-1], first_element)]
        writer._header._akform, writer._header._column_keys = wider._akform, wider._column_keys
        writer._column_counts = np.append(writer._column_counts, first_element)
        ntuple.extend(late)
    whole = np.concatenate([np.zeros_like(values[:3]), values])
    with uproot.open(path) as file:
        assert file["events"].arrays()["dir"].tolist() == whole.tolist()
    return whole


def test_an_array_that_was_added_late_is_not_misplaced(tmp_path):
    whole = write_late(tmp_path / "single.root", np.arange(1.0, 7))
    assert read(tmp_path / "single.root")["dir"].to_pylist() == whole.tolist()
    write_late(tmp_path / "array.root", np.arange(1.0, 19).reshape(6, 3))
    assert refused_columns(tmp_path / "array.root") == ["dir"]
