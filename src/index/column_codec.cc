#include "index/column_codec.h"

#include <algorithm>
#include <array>
#include <functional>

#include "index/word_codec.h"

namespace corrow {
namespace {

// The fields of an address that are stored as they are. Its volume comes before them, and its offset after.
constexpr std::array kAddressFields = {&Address::object, &Address::fragment, &Address::length,
                                       &Address::checksum, &Address::seal};

// The unsigned integer as wide as T.
template <class T>
using WordOf = std::conditional_t<
    sizeof(T) == 1, uint8_t,
    std::conditional_t<sizeof(T) == 2, uint16_t, std::conditional_t<sizeof(T) == 4, uint32_t, uint64_t>>>;

template <class T, class ToWord>
void encode_each(std::span<const T> values, ToWord to_word, Bytes& out) {
  std::vector<uint64_t> words(values.size());
  for (size_t i = 0; i < values.size(); ++i) words[i] = std::invoke(to_word, values[i]);
  encode_words(words, out);
}

template <class T>
void encode_values(std::span<const T> values, Bytes& out) {
  if constexpr (std::is_floating_point_v<T>)
    encode_each(values, [](T value) { return std::bit_cast<WordOf<T>>(value); }, out);
  else
    encode_each(values, [](T value) { return static_cast<uint64_t>(value); }, out);
}

// A record mostly starts where the one before it ends, so the offset is stored as the gap between them.
void encode_values(std::span<const Address> addresses, Bytes& out) {
  encode_each(addresses, &Address::volume, out);
  for (auto field : kAddressFields) encode_each(addresses, field, out);
  uint32_t end = 0;
  auto gap = [&end](const Address& address) {
    auto signed_gap = static_cast<int32_t>(address.offset - end);
    end = address.offset + address.length;
    return static_cast<uint64_t>(signed_gap);
  };
  encode_each(addresses, gap, out);
}

void decode_addresses(WireReader& in, std::span<Address> addresses) {
  Buffer scratch(addresses.size() * sizeof(uint64_t));
  std::span<uint64_t> wide = scratch.as<uint64_t>();
  decode_words(in, wide);
  for (size_t i = 0; i < addresses.size(); ++i) addresses[i].volume = wide[i];
  for (auto field : kAddressFields) {
    decode_words(in, wide);
    for (size_t i = 0; i < addresses.size(); ++i) addresses[i].*field = wide[i];
  }
  decode_words(in, wide);
  uint32_t end = 0;
  for (size_t i = 0; i < addresses.size(); ++i) {
    addresses[i].offset = end + wide[i];
    end = addresses[i].offset + addresses[i].length;
  }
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
  size_t start = out.size();
  visit_type(type, [&]<class T>(T) {
    encode_values(std::span(reinterpret_cast<const T*>(values.data()), values.size() / sizeof(T)), out);
  });
  // Plain values are read in place, which is worth more than a saving of under a quarter.
  if ((out.size() - start) * 4 < values.size() * 3) return;
  out.resize(start);
  out += values;
}

Buffer decode_piece(Type type, size_t rows, Buffer piece) {
  Buffer values = piece.size() == rows * width(type) ? std::move(piece) : decode_packed(type, rows, piece);
  if (type == Type::kBool)
    require_well_formed(std::ranges::max(values.as<uint8_t>()) <= 1, "a bool is 0 or 1");
  return values;
}

}  // namespace corrow
