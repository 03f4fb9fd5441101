#include "index/ticks.h"

#include <bit>

namespace corrow {
namespace {

constexpr unsigned kMostShift = 62;

// `times(first, out)` fills in the times of a word's entries.
template <class Count>
void encode_words(size_t entries, char* out, auto times) {
  const size_t words = parts_for(entries, kWordEntries);
  char* firsts = out + words * kWordEntries * sizeof(Count);
  char* shifts = firsts + words * sizeof(Nanos);
  std::array<Nanos, kWordEntries> room;
  std::array<Count, kWordEntries> counts;
  for (size_t word = 0; word < words; ++word) {
    const std::span some =
        std::span(room).first(std::min<size_t>(kWordEntries, entries - word * kWordEntries));
    times(word * kWordEntries, some);
    std::fill(room.begin() + some.size(), room.end(), some.back());
    int shift = std::max<int>(0, std::bit_width(time_between(room.front(), room.back())) - 8 * sizeof(Count));
    while (time_between(room.front() >> shift, room.back() >> shift) > std::numeric_limits<Count>::max())
      ++shift;
    for (size_t i = 0; i < kWordEntries; ++i)
      counts[i] = time_between(room.front() >> shift, room[i] >> shift);
    std::memcpy(out + word * sizeof counts, counts.data(), sizeof counts);
    std::memcpy(firsts + word * sizeof(Nanos), room.data(), sizeof(Nanos));
    shifts[word] = static_cast<char>(shift);
  }
}

}  // namespace

void Ticks::encode(std::span<const Nanos> times, char* out) {
  encode_words<uint16_t>(times.size(), out, [&](size_t first, std::span<Nanos> word) {
    std::ranges::copy(times.subspan(first, word.size()), word.begin());
  });
}

Bytes Ticks::encode_wide(std::span<const Nanos> times, std::span<const uint32_t> chosen) {
  Bytes stored(wide_bytes(chosen.size()), '\0');
  encode_words<uint32_t>(chosen.size(), stored.data(), [&](size_t first, std::span<Nanos> word) {
    for (size_t i = 0; i < word.size(); ++i) word[i] = times[chosen[first + i]];
  });
  return stored;
}

Ticks::Ticks(Buffer stored, size_t entries)
    : buffer_(std::move(stored)), entries_(entries), words_(parts_for(entries, kWordEntries)) {
  if (buffer_.size() == wide_bytes(entries))
    wide_ = buffer_.as<uint32_t>().data();
  else
    narrow_ = buffer_.as<uint16_t>().data();
  require_well_formed(wide_ || buffer_.size() == stored_bytes(entries), "each row has a tick");
  shifts_ = buffer_.as<uint8_t>().last(words_).data();
  firsts_ = reinterpret_cast<const Nanos*>(shifts_) - words_;
  require_well_formed(std::ranges::max(std::span(shifts_, words_)) <= kMostShift,
                      "a tick is a length of time");
}

}  // namespace corrow
