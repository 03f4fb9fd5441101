#include "index/ticks.h"

#include <bit>

namespace corrow {
namespace {

constexpr unsigned kMostShift = 62;

// `times(first, out)` fills in the earliest times of a word's entries, and returns the least shift that they
// allow.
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
    int shift = times(word * kWordEntries, some);
    std::fill(room.begin() + some.size(), room.end(), some.back());
    shift = std::max<int>(shift, std::bit_width(time_between(room.front(), room.back())) - 8 * sizeof(Count));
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
    return 0;
  });
}

Ticks::Ticks(Buffer stored, size_t entries)
    : buffer_(std::move(stored)), entries_(entries), words_(parts_for(entries, kWordEntries)) {
  require_well_formed(buffer_.size() == stored_bytes(entries), "each row has a tick");
  narrow_ = buffer_.as<uint16_t>().data();
  firsts_ = reinterpret_cast<const Nanos*>(narrow_ + words_ * kWordEntries);
  shifts_ = reinterpret_cast<const uint8_t*>(firsts_ + words_);
  require_well_formed(std::ranges::max(std::span(shifts_, words_)) <= kMostShift,
                      "a tick is a length of time");
}

// Aligned ticks nest, so a tick that is no shorter than an entry's old one holds all of that.
Ticks::Ticks(const Ticks& all, std::span<const uint32_t> chosen)
    : buffer_(Buffer::for_scans(bytes_for(chosen.size(), sizeof(uint32_t)))),
      entries_(chosen.size()),
      words_(parts_for(entries_, kWordEntries)),
      wide_(buffer_.as<uint32_t>().data()),
      firsts_(reinterpret_cast<const Nanos*>(wide_ + words_ * kWordEntries)),
      shifts_(reinterpret_cast<const uint8_t*>(firsts_ + words_)) {
  encode_words<uint32_t>(entries_, buffer_.as<char>().data(), [&](size_t first, std::span<Nanos> word) {
    uint8_t shift = 0;
    for (size_t i = 0; i < word.size(); ++i) {
      word[i] = all[chosen[first + i]].low;
      shift = std::max(shift, all.shifts_[chosen[first + i] / kWordEntries]);
    }
    return shift;
  });
}

}  // namespace corrow
