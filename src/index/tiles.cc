// Highway compiles these plain loops once for each instruction set, and picks one when the program runs.
#include "index/tiles.h"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "index/times.h"
#include "index/wire.h"

#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_ZEN4 | HWY_AVX3_SPR | HWY_AVX10_2)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/tiles.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corrow::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A lane is one word of each entry: its value, or an eighth of its address.
constexpr size_t kAddressLanes = sizeof(Address) / sizeof(uint32_t);
// Records mostly follow each other, so an offset is stored less the end of the record in the entry before.
constexpr size_t kOffsetLane = offsetof(Address, offset) / sizeof(uint32_t);
constexpr size_t kLengthLane = offsetof(Address, length) / sizeof(uint32_t);

struct LaneHead {
  uint64_t base = 0;
  uint32_t bytes = 0;       // Of each word less the base: planes of four, two and one, the lowest first.
  uint32_t exceptions = 0;  // Or so many words that are not the base, and then their indices.

  size_t length(size_t count, size_t word) const {
    return (bytes * count + exceptions * (word + sizeof(uint16_t)) + 7) / 8 * 8;
  }
};

template <class Visit>
void visit_word(size_t bytes, Visit visit) {
  bytes == 8   ? visit(uint64_t{})
  : bytes == 2 ? visit(uint16_t{})
  : bytes == 1 ? visit(uint8_t{})
               : visit(uint32_t{});
}

// Calls visit(part, offset in bytes within the word) for each plane.
template <class Visit>
HWY_INLINE void for_each_plane(uint32_t bytes, Visit visit) {
  if (bytes & 4) visit(uint32_t{}, 0U);
  if (bytes & 2) visit(uint16_t{}, bytes & 4);
  if (bytes & 1) visit(uint8_t{}, bytes & 6);
}

// Calls take(at, word) for each index. The loop is bound by memory, so it is left without vectors.
template <class Word>
HWY_INLINE void for_each_picked(const Word* words, uint32_t first, std::span<const uint32_t> indices,
                                auto take) {
  HWY_UNROLL(4)
  for (size_t at = 0; at < indices.size(); ++at) take(at, words[indices[at] - first]);
}

template <class Word>
LaneHead shortest_form(std::span<const Word> words, bool is_float) {
  using Signed = std::make_signed_t<Word>;  // So that small negative values lie near.
  const Word common = words.front() == words.back() ? words.front() : words[words.size() / 2];
  Signed least = static_cast<Signed>(common), most = least;
  uint32_t others = 0;
  for (const Word word : words) {
    least = std::min(least, static_cast<Signed>(word));
    most = std::max(most, static_cast<Signed>(word));
    others += word != common;
  }
  const Word range = static_cast<Word>(most) - static_cast<Word>(least);
  const uint32_t bytes = is_float ? sizeof(Word) : (std::bit_width(range) + 7) / 8;
  const LaneHead dense{static_cast<Word>(least), bytes}, sparse{common, 0, others};
  return sparse.length(0, sizeof(Word)) * 4 <= dense.length(words.size(), 0) * 3 ? sparse : dense;
}

template <class Word>
char* write_lane(const LaneHead& head, std::span<const Word> words, char* start) {
  std::memcpy(start, &head, sizeof head);
  char* const data = start + sizeof head;
  char* const end = data + head.length(words.size(), sizeof(Word));
  if (end > data) std::memset(end - 8, 0, 8);
  const Word base = head.base;
  for_each_plane(head.bytes, [&]<class Part>(Part, uint32_t offset) HWY_ATTR {
    Part* __restrict const plane = reinterpret_cast<Part*>(data + offset * words.size());
    for (size_t index = 0; index < words.size(); ++index)
      plane[index] = static_cast<Word>(words[index] - base) >> 8 * offset;
  });
  uint16_t index = 0;
  for (uint32_t found = 0; found < head.exceptions; found += words[index++] != base) {
    std::memcpy(data + found * sizeof(Word), &words[index], sizeof(Word));
    std::memcpy(data + head.exceptions * sizeof(Word) + found * sizeof index, &index, sizeof index);
  }
  return end;
}

template <class Word>
class Lane {
 public:
  Lane(WireReader& in, const Tile& tile, bool is_blank)
      : head_(is_blank ? LaneHead{tile.usual} : in.get<LaneHead>()), count_(tile.count) {
    require_well_formed(head_.bytes <= std::min<size_t>(sizeof(Word), 7) &&
                            head_.exceptions <= (head_.bytes == 0 ? count_ : 0),
                        "a tile's form is known");
    data_ = in.bytes(head_.length(count_, sizeof(Word))).data();
    if (head_.exceptions == 0) return;
    uint16_t faults = index_of(head_.exceptions - 1) >= count_;
    for (size_t which = 1; which < head_.exceptions; ++which)
      faults |= index_of(which - 1) >= index_of(which);
    require_well_formed(faults == 0, "exceptions are in order");
  }

  void decode(Word* __restrict out) const {
    const Word base = head_.base;
    const size_t count = count_;
    if (head_.bytes == 0) std::fill_n(out, count, base);
    for_each_plane(head_.bytes, [&]<class Part>(Part, uint32_t offset) HWY_ATTR {
      const Part* const plane = reinterpret_cast<const Part*>(data_ + offset * count);
      if (offset == 0) {
        for (size_t index = 0; index < count; ++index) out[index] = base + plane[index];
      } else {
        for (size_t index = 0; index < count; ++index) out[index] += Word(plane[index]) << 8 * offset;
      }
    });
    for (size_t which = 0; which < head_.exceptions; ++which) out[index_of(which)] = exception(which);
  }

  void pick(uint32_t first, std::span<const uint32_t> entries, Word* __restrict out) const {
    constexpr size_t kDecodedForEach = 40;  // So many words cost as much as to seek one among exceptions.
    if (head_.exceptions == 0) {
      const Word base = head_.base;
      if (head_.bytes == 0) std::fill_n(out, entries.size(), base);
      for_each_plane(head_.bytes, [&]<class Part>(Part, uint32_t offset) HWY_ATTR {
        const Part* const plane = reinterpret_cast<const Part*>(data_ + offset * count_);
        if (offset == 0)
          for_each_picked(plane, first, entries, [=](size_t at, Word part) { out[at] = base + part; });
        else
          for_each_picked(plane, first, entries,
                          [=](size_t at, Word part) { out[at] += part << 8 * offset; });
      });
    } else if (entries.size() * kDecodedForEach < count_) {
      for (const uint32_t entry : entries) *out++ = at(entry - first);
    } else {
      std::array<Word, kTileRows> all;
      decode(all.data());
      for_each_picked(all.data(), first, entries, [=](size_t at, Word word) { out[at] = word; });
    }
  }

  // Empty unless each word is the base plus one of these.
  std::span<const uint32_t> offsets() const {
    return {reinterpret_cast<const uint32_t*>(data_), head_.bytes == sizeof(uint32_t) ? count_ : 0};
  }
  Word base() const { return head_.base; }

 private:
  HWY_INLINE Word at(size_t index) const {
    Word word = head_.base;
    for_each_plane(head_.bytes, [&]<class Part>(Part, uint32_t offset) HWY_ATTR {
      word += Word(reinterpret_cast<const Part*>(data_ + offset * count_)[index]) << 8 * offset;
    });
    if (head_.exceptions == 0) return word;
    size_t last = 0;  // Of those that are not beyond it, if there is one.
    for (size_t length = head_.exceptions; length > 1; length -= length / 2)
      last += index_of(last + length / 2) <= index ? length / 2 : 0;
    return index_of(last) == index ? exception(last) : word;
  }

  Word exception(size_t which) const { return reinterpret_cast<const Word*>(data_)[which]; }
  uint16_t index_of(size_t which) const {
    uint16_t index = 0;
    std::memcpy(&index, data_ + head_.exceptions * sizeof(Word) + which * sizeof index, sizeof index);
    return index;
  }

  const LaneHead head_;
  const size_t count_;
  const char* data_;
};

template <class Word>
void add_entry_numbers(const Tile& tile, int64_t sign, const Word* words, Word* out) {
  for (size_t index = 0, first = tile.first, count = tile.count; index < count; ++index)
    out[index] = words[index] + sign * (first + index);
}

char* encode_addresses(const Tile& tile, const uint32_t* values, char* out) {
  if (std::all_of(values, values + tile.count * kAddressLanes, std::logical_not())) return out;
  std::array<uint32_t, kTileRows> room{};
  const std::span words = std::span(room).first(tile.count);
  for (size_t lane = 0; lane < kAddressLanes; ++lane) {
    for (size_t index = 0; index < words.size(); ++index) words[index] = values[index * kAddressLanes + lane];
    for (size_t index = 1; lane == kOffsetLane && index < words.size(); ++index)
      words[index] -= values[(index - 1) * kAddressLanes + kOffsetLane] +
                      values[(index - 1) * kAddressLanes + kLengthLane];
    out = write_lane<uint32_t>(shortest_form<uint32_t>(words, false), words, out);
  }
  return out;
}

// Those of all the tile's entries, or else of some.
void decode_addresses(const Tile& tile, WireReader& in, std::optional<std::span<const uint32_t>> entries,
                      uint32_t* out) {
  if (in.done()) return void(std::fill_n(out, (entries ? entries->size() : tile.count) * kAddressLanes, 0));
  std::array<std::array<uint32_t, kTileRows>, kAddressLanes> lanes;
  for (auto& words : lanes) Lane<uint32_t>(in, tile, false).decode(words.data());
  for (uint32_t index = 0, end = 0, count = entries ? entries->back() + 1 - tile.first : tile.count;
       index < count; ++index) {
    const uint32_t gap = std::exchange(lanes[kOffsetLane][index], lanes[kOffsetLane][index] + end);
    end += gap + lanes[kLengthLane][index];
  }
  const auto put = [&](size_t index) HWY_ATTR {
    for (const auto& words : lanes) *out++ = words[index];
  };
  if (entries)
    for (const uint32_t entry : *entries) put(entry - tile.first);
  else
    for (size_t index = 0; index < tile.count; ++index) put(index);
}

void check_end(const WireReader& in, Type type, const char* values, size_t count) {
  require_well_formed(in.done(), "a tile ends with its values");
  uint8_t bits = 0;
  if (type == Type::kBool)
    for (size_t index = 0; index < count; ++index) bits |= values[index];
  require_well_formed(bits <= 1, "a bool is 0 or 1");
}

char* encode(const Tile& tile, const char* values, char* out) {
  // Plain values are read in place, which is worth more than a saving of an eighth.
  const size_t longest = tile.plain_bytes() * 7 / 8;
  char* end = nullptr;
  if (tile.type == Type::kAddress) {
    end = encode_addresses(tile, reinterpret_cast<const uint32_t*>(values), out);
  } else {
    visit_word(width(tile.type), [&]<class Word>(Word) HWY_ATTR {
      if (tile.count == 0) std::unreachable();
      std::array<Word, kTileRows> room;
      const Word* const given = reinterpret_cast<const Word*>(values);
      if (tile.counts_up) add_entry_numbers(tile, -1, given, room.data());
      const std::span words(tile.counts_up ? room.data() : given, tile.count);
      const LaneHead head = shortest_form(words, is_float(tile.type));
      const size_t length = head.length(tile.count, sizeof(Word));
      if (length == 0 && head.base == tile.usual)
        end = out;
      else if (length < longest)
        end = write_lane(head, words, out);
    });
  }
  return end && end <= out + longest ? end : std::copy_n(values, tile.plain_bytes(), out);
}

void decode(const Tile& tile, std::string_view stored, char* out) {
  WireReader in(stored);
  if (stored.size() == tile.plain_bytes()) {
    in.bytes(stored.size()).copy(out, stored.size());
  } else if (tile.type == Type::kAddress) {
    decode_addresses(tile, in, std::nullopt, reinterpret_cast<uint32_t*>(out));
  } else {
    visit_word(width(tile.type), [&]<class Word>(Word) HWY_ATTR {
      Word* const words = reinterpret_cast<Word*>(out);
      Lane<Word>(in, tile, stored.empty()).decode(words);
      if (tile.counts_up) add_entry_numbers(tile, 1, words, words);
    });
  }
  check_end(in, tile.type, out, tile.count);
}

void pick(const Tile& tile, std::string_view stored, std::span<const uint32_t> entries, char* out) {
  WireReader in(stored);
  if (stored.size() == tile.plain_bytes()) {
    pick_values(width(tile.type), in.bytes(stored.size()).begin(), tile.first, entries, out);
  } else if (tile.type == Type::kAddress) {
    decode_addresses(tile, in, entries, reinterpret_cast<uint32_t*>(out));
  } else {
    visit_word(width(tile.type), [&]<class Word>(Word) HWY_ATTR {
      const Lane<Word> lane(in, tile, stored.empty());
      Word* const words = reinterpret_cast<Word*>(out);
      lane.pick(tile.first, entries, words);
      if (tile.counts_up)
        for (size_t at = 0; at < entries.size(); ++at) words[at] += entries[at];
    });
  }
  check_end(in, tile.type, out, entries.size());
}

// Counts a tile's ascending words that are below a key: first the ends of its parts, and then within one
// part.
template <class Word>
class Counter {
 public:
  explicit Counter(const Word* words) : words_(words) {
    for (size_t part = 0; part < ends_.size(); ++part) ends_[part] = words[(part + 1) * kPart - 1];
  }

  // No key is below the one before. Most are the ends of windows that hold no word.
  HWY_INLINE size_t below(Word key) {
    if (count_ == kTileRows || words_[count_] >= key) return count_;
    const size_t first = std::min(below(key, ends_.data(), ends_.size()), ends_.size() - 1) * kPart;
    return count_ = first + below(key, words_ + first, kPart);
  }

 private:
  static constexpr size_t kPart = 64;

  HWY_INLINE static size_t below(Word key, const Word* words, size_t count) {
    const hn::CappedTag<Word, kTileRows / kPart> lanes;
    size_t found = 0;
    for (size_t at = 0; at < count; at += hn::Lanes(lanes))
      found += hn::CountTrue(lanes, hn::Lt(hn::LoadU(lanes, words + at), hn::Set(lanes, key)));
    return found;
  }

  const Word* words_;
  size_t count_ = 0;  // For the last key.
  std::array<Word, kTileRows / kPart> ends_;
};

void locate(const Tile& tile, std::string_view stored, std::span<const Nanos> times,
            uint32_t* __restrict out) {
  if (stored.size() < tile.plain_bytes()) {
    WireReader in(stored);
    const Lane<uint64_t> lane(in, tile, stored.empty());
    if (in.done() && lane.offsets().size() == kTileRows) {  // The usual form is sought as it is.
      Counter counter(lane.offsets().data());
      const auto base = static_cast<Nanos>(lane.base());
      for (const Nanos time : times) {
        const uint64_t offset = time_between(base, std::max(base, time));
        *out++ = tile.first + (offset > UINT32_MAX ? kTileRows : counter.below(offset));
      }
      return;
    }
  }
  std::array<Nanos, kTileRows> all;
  decode(tile, stored, reinterpret_cast<char*>(all.data()));
  std::fill(all.begin() + tile.count, all.end(), INT64_MAX);
  Counter counter(all.data());
  for (const Nanos time : times) *out++ = tile.first + counter.below(time);
}

}  // namespace
}  // namespace corrow::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corrow {

HWY_EXPORT(encode);
HWY_EXPORT(decode);
HWY_EXPORT(pick);
HWY_EXPORT(locate);

char* encode_tile(const Tile& tile, const char* values, char* out) {
  return HWY_DYNAMIC_DISPATCH(encode)(tile, values, out);
}

void decode_tile(const Tile& tile, std::string_view stored, char* out) {
  HWY_DYNAMIC_DISPATCH(decode)(tile, stored, out);
}

void pick_from_tile(const Tile& tile, std::string_view stored, std::span<const uint32_t> entries, char* out) {
  HWY_DYNAMIC_DISPATCH(pick)(tile, stored, entries, out);
}

void locate_in_tile(const Tile& tile, std::string_view stored, std::span<const Nanos> times, uint32_t* out) {
  HWY_DYNAMIC_DISPATCH(locate)(tile, stored, times, out);
}

void pick_values(size_t width, const char* values, uint32_t first, std::span<const uint32_t> indices,
                 char* out) {
  auto copy = [=]<size_t kWidth>() {
    constexpr size_t kAtOnce = 4, kAhead = 64;
    auto place = [&](size_t at) { return values + size_t{indices[at] - first} * kWidth; };
    size_t at = 0;
    for (; at + kAhead < indices.size(); at += kAtOnce) {
      __builtin_prefetch(place(at + kAhead));
#pragma GCC unroll kAtOnce
      for (size_t own = 0; own < kAtOnce; ++own)
        std::memcpy(out + (at + own) * kWidth, place(at + own), kWidth);
    }
    for (; at < indices.size(); ++at) std::memcpy(out + at * kWidth, place(at), kWidth);
  };
  width == 4   ? copy.operator()<4>()
  : width == 8 ? copy.operator()<8>()
  : width == 1 ? copy.operator()<1>()
  : width == 2 ? copy.operator()<2>()
               : copy.operator()<sizeof(Address)>();
}

}  // namespace corrow
#endif
