#include "volumes/pack.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/plain.h"
#include "store/erasure.h"
#include "store/fragment_file.h"

namespace corrow::cluster {
namespace {

// Parity takes the data as padded with zeros to the longest fragment. The padding is not stored.
void add_parity(std::vector<Bytes>& fragments, Code code) {
  const auto lengths = fragments | std::views::transform(&Bytes::size) | std::ranges::to<std::vector>();
  fragments.resize(code.width());
  std::vector<KnownFragment> data;
  std::vector<WantedFragment> parity;
  for (unsigned i = 0; i < code.width(); ++i) {
    fragments[i].resize(std::ranges::max(lengths));
    if (i < code.data) {
      data.push_back({i, fragments[i]});
    } else {
      parity.push_back({i, fragments[i]});
    }
  }
  derive_fragments(data, parity);
  for (unsigned i = 0; i < code.data; ++i) fragments[i].resize(lengths[i]);
}

struct Entry {
  uint32_t length = 0;
  uint32_t checksum = 0;
};

// Each fragment has other bytes up to its place in `ends`. Those `counted` come out of the first one's share.
// It is stored format, since a reader of the contents repeats it.
std::vector<Address> place(std::span<const Entry> entries, std::vector<uint32_t> ends, size_t counted) {
  size_t total = counted;
  for (const Entry& entry : entries) total += entry.length;
  const size_t share = total / ends.size() + 1;
  std::vector<Address> addresses;
  addresses.reserve(entries.size());
  size_t before = counted;
  for (const Entry& entry : entries) {
    // A record goes where its middle would, were the pack cut into equal shares.
    const auto index = static_cast<uint32_t>((before + entry.length / 2) / share);
    addresses.push_back(
        {.fragment = index, .offset = ends[index], .length = entry.length, .checksum = entry.checksum});
    ends[index] += entry.length;
    before += entry.length;
  }
  return addresses;
}

Bytes with_head(std::string_view contents, uint32_t records, Code code) {
  PackHead head{code.data, records, static_cast<uint32_t>(contents.size()), checksum(contents)};
  const std::string_view head_bytes = bytes_of(std::span(&head, 1));
  head.checksum = checksum(head_bytes.substr(0, offsetof(PackHead, checksum)));
  return Bytes(head_bytes).append(contents);
}

// Parity is as long as the longest fragment, so a table that outgrows the first one's share is paid for again
// in each parity fragment.
bool is_worth_spreading(size_t table_bytes, std::span<const Entry> entries, Code code) {
  size_t total = table_bytes;
  for (const Entry& entry : entries) total += entry.length;
  return table_bytes > total / code.data + FragmentFile::kBlock;
}

std::vector<Bytes> spread(std::string_view table, uint32_t records, Code code) {
  const size_t step = table.size() / code.data + 1;
  std::vector<Bytes> fragments;
  Bytes list(bytes_of(std::span(&records, 1)));
  for (size_t index = 0; index < code.data; ++index) {
    const Bytes& piece = fragments.emplace_back(table.substr(index * step, step));
    const Entry entry{static_cast<uint32_t>(piece.size()), checksum(piece)};
    list += bytes_of(std::span(&entry, 1));
  }
  fragments[0].insert(0, with_head(list, PackHead::kSpread, code));
  return fragments;
}

Bytes read_at(ByteSource& source, Address pack, uint32_t fragment, uint32_t offset, Entry entry) {
  Bytes bytes(entry.length, '\0');
  source.read({pack.volume, pack.object, fragment, offset, entry.length, entry.checksum}, bytes);
  return bytes;
}

// Takes them off the front of `bytes`.
template <Plain T>
std::vector<T> take(std::string_view& bytes, size_t count) {
  check(count * sizeof(T) <= bytes.size(), "contents with a sound checksum are whole");
  std::vector<T> values(count);
  bytes.remove_prefix(bytes.copy(room_in(std::span(values)).data(), count * sizeof(T)));
  return values;
}

}  // namespace

PackLayout lay_out_pack(std::span<const std::string_view> records, std::string_view label, Code code) {
  const std::vector<Entry> entries(std::from_range, records | std::views::transform([](auto record) {
                                                      return Entry{static_cast<uint32_t>(record.size()),
                                                                   checksum(record)};
                                                    }));
  PackLayout pack{.fragments = std::vector<Bytes>(code.data)};
  size_t counted = 0;
  if (!label.empty()) {
    const Bytes table = Bytes(bytes_of(std::span(entries))).append(label);
    if (is_worth_spreading(table.size(), entries, code)) {
      pack.fragments = spread(table, entries.size(), code);
    } else {
      pack.fragments[0] = with_head(table, entries.size(), code);
      counted = pack.fragments[0].size();
    }
  }
  pack.addresses =
      place(entries, {std::from_range, pack.fragments | std::views::transform(&Bytes::size)}, counted);
  size_t longest = pack.fragments[0].size();
  for (const Address& address : pack.addresses)
    longest = std::max<size_t>(longest, address.offset + address.length);
  for (Bytes& fragment : pack.fragments) fragment.reserve(longest);
  for (const auto& [record, address] : std::views::zip(records, pack.addresses))
    pack.fragments[address.fragment] += record;
  if (code.data > 1) add_parity(pack.fragments, code);
  return pack;
}

PackContents read_pack_contents(ByteSource& source, Address pack) {
  PackHead head;
  source.read({pack.volume, pack.object, 0, 0, sizeof(head), PackHead::kResidue},
              room_in(std::span(&head, 1)));
  const Bytes contents =
      read_at(source, pack, 0, sizeof(head), {head.contents_length, head.contents_checksum});
  std::vector<uint32_t> fronts(head.data_fragments);
  size_t counted = fronts.at(0) = sizeof(head) + contents.size();
  std::string_view table = contents;
  Bytes joined;
  if (head.records == PackHead::kSpread) {
    head.records = take<uint32_t>(table, 1).front();
    for (const auto [index, piece] : std::views::enumerate(take<Entry>(table, head.data_fragments))) {
      joined += read_at(source, pack, index, fronts[index], piece);
      fronts[index] += piece.length;
    }
    table = joined;
    counted = 0;
  }
  const std::vector<Entry> entries = take<Entry>(table, head.records);
  PackContents found{Bytes(table), place(entries, std::move(fronts), counted)};
  for (Address& address : found.addresses) {
    address.volume = pack.volume;
    address.object = pack.object;
  }
  return found;
}

}  // namespace corrow::cluster
