#include "index/column_codec.h"

#include <algorithm>
#include <functional>

#include "index/word_codec.h"

namespace corrow {
namespace {

// The unsigned integer as wide as T.
template <class T>
using WordOf = std::conditional_t<
    sizeof(T) == 1, uint8_t,
    std::conditional_t<sizeof(T) == 2, uint16_t, std::conditional_t<sizeof(T) == 4, uint32_t, uint64_t>>>;

template <class T, class ToWord>
bool encode_each(std::span<const T> values, ToWord to_word, Bytes& out, size_t limit = SIZE_MAX) {
  Buffer room(values.size() * sizeof(uint64_t));
  const std::span<uint64_t> words = room.as<uint64_t>();
  for (size_t i = 0; i < values.size(); ++i) words[i] = std::invoke(to_word, values[i]);
  return encode_words(words, out, limit);
}

// Each appends the values packed, if that takes under `limit` bytes.
template <class T>
bool encode_values(std::span<const T> values, Bytes& out, size_t limit) {
  if constexpr (std::is_floating_point_v<T>)
    return encode_each(values, [](T value) { return std::bit_cast<WordOf<T>>(value); }, out, limit);
  else
    return encode_each(values, [](T value) { return static_cast<uint64_t>(value); }, out, limit);
}

// Where a record most likely starts: at the end of the one before it, or else at the start of a fragment.
uint32_t expected_offset(const Address& address, const Address& before) {
  bool follows = address.volume == before.volume && address.object == before.object &&
                 address.fragment == before.fragment;
  return follows ? before.offset + before.length : 0;
}

bool encode_values(std::span<const Address> addresses, Bytes& out, size_t limit) {
  const size_t start = out.size();
  encode_each(addresses, &Address::volume, out);
  encode_each(addresses, &Address::object, out);
  encode_each(addresses, &Address::fragment, out);
  Address before;
  auto gap = [&before](const Address& address) {
    auto signed_gap = static_cast<int32_t>(address.offset - expected_offset(address, before));
    before = address;
    return static_cast<uint64_t>(signed_gap);
  };
  encode_each(addresses, gap, out);
  encode_each(addresses, &Address::length, out);
  encode_each(addresses, &Address::checksum, out);
  encode_each(addresses, &Address::seal, out);
  if (out.size() - start < limit) return true;
  out.resize(start);
  return false;
}

void decode_addresses(WireReader& in, std::span<Address> addresses) {
  std::vector<uint64_t> words(addresses.size());
  const auto fill = [&](auto field) {
    decode_words(in, std::span(words));
    for (size_t i = 0; i < words.size(); ++i) addresses[i].*field = words[i];
  };
  fill(&Address::volume);
  for (const auto field : {&Address::object, &Address::fragment, &Address::offset, &Address::length,
                           &Address::checksum, &Address::seal})
    fill(field);
  for (size_t i = 1; i < words.size(); ++i)
    addresses[i].offset += expected_offset(addresses[i], addresses[i - 1]);
}

Buffer decode_packed(Type type, size_t rows, const Buffer& piece) {
  Buffer values(rows * width(type));
  WireReader in({piece.data(), piece.size()});
  visit_type(type, [&]<class T>(T) {
    if constexpr (std::is_same_v<T, Address>)
      decode_addresses(in, values.as<Address>());
    else
      decode_words(in, values.as<WordOf<T>>());
  });
  require_well_formed(in.done(), "a piece ends with its values");
  return values;
}

}  // namespace

void encode_piece(Type type, std::string_view values, Bytes& out) {
  auto pack = [type](std::string_view some, Bytes& to) {
    // Plain values are read in place, which is worth more than a saving of under a seventh.
    const size_t limit = (some.size() * 6 + 6) / 7;
    return visit_type(type, [&]<class T>(T) {
      return encode_values(std::span(reinterpret_cast<const T*>(some.data()), some.size() / sizeof(T)), to,
                           limit);
    });
  };
  // Most floats can't be packed, which a few of them show.
  constexpr size_t kSampleBytes = 1024;
  Bytes sample;
  const bool may_pack =
      !is_float(type) || values.size() < 8 * kSampleBytes || pack(values.substr(0, kSampleBytes), sample);
  if (!may_pack || !pack(values, out)) out += values;
}

Buffer decode_piece(Type type, size_t rows, Buffer piece) {
  Buffer values = piece.size() == rows * width(type) ? std::move(piece) : decode_packed(type, rows, piece);
  if (type == Type::kBool)
    require_well_formed(std::ranges::max(values.as<uint8_t>()) <= 1, "a bool is 0 or 1");
  return values;
}

}  // namespace corrow
