#include "volumes/pack.h"

#include <algorithm>
#include <ranges>

#include "base/plain.h"
#include "store/erasure.h"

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

// The first fragment starts with `front` other bytes. It is stored format, since a reader of the contents
// repeats it.
std::vector<Address> place(std::span<const Entry> entries, size_t front, uint32_t data_fragments) {
  size_t total = front;
  for (const Entry& entry : entries) total += entry.length;
  const size_t share = total / data_fragments + 1;
  std::vector<uint32_t> ends(data_fragments);
  ends[0] = front;
  std::vector<Address> addresses;
  addresses.reserve(entries.size());
  size_t before = front;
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

Bytes table_of_contents(std::span<const Entry> entries, std::string_view label, Code code) {
  const std::string_view listed = bytes_of(entries);
  PackHead head{code.data, static_cast<uint32_t>(entries.size()),
                static_cast<uint32_t>(listed.size() + label.size()), checksum(label, checksum(listed))};
  const std::string_view head_bytes = bytes_of(std::span(&head, 1));
  head.checksum = checksum(head_bytes.substr(0, offsetof(PackHead, checksum)));
  return Bytes(head_bytes).append(listed).append(label);
}

}  // namespace

PackLayout lay_out_pack(std::span<const std::string_view> records, std::string_view label, Code code) {
  const std::vector<Entry> entries(std::from_range, records | std::views::transform([](auto record) {
                                                      return Entry{static_cast<uint32_t>(record.size()),
                                                                   checksum(record)};
                                                    }));
  PackLayout pack{.fragments = std::vector<Bytes>(code.data)};
  if (!label.empty()) pack.fragments[0] = table_of_contents(entries, label, code);
  pack.addresses = place(entries, pack.fragments[0].size(), code.data);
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
  Bytes contents(head.contents_length, '\0');
  source.read({pack.volume, pack.object, 0, sizeof(head), head.contents_length, head.contents_checksum},
              contents);
  std::vector<Entry> entries(head.records);
  const std::span<char> listed = room_in(std::span(entries));
  contents.copy(listed.data(), listed.size());
  PackContents found{contents.substr(listed.size()),
                     place(entries, sizeof(head) + contents.size(), head.data_fragments)};
  for (Address& address : found.addresses) {
    address.volume = pack.volume;
    address.object = pack.object;
  }
  return found;
}

}  // namespace corrow::cluster
