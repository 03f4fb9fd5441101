#include "index/word_codec.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "index/buffer.h"

namespace corrow {
namespace {

constexpr uint8_t kDifferences = 1;
constexpr uint8_t kExceptions = 2;

// One unaligned load holds any field up to this wide. Wider ones take whole words.
constexpr unsigned kWidestField = 56;

// Words as offsets from the least of them, taken as signed so that small negative differences stay small.
struct Frame {
  uint64_t base = 0;
  uint8_t bits = 0;

  static Frame of(std::span<const uint64_t> words) {
    if (words.empty()) return {};
    int64_t least = INT64_MAX, most = INT64_MIN;
    for (const uint64_t word : words)
      least = std::min(least, static_cast<int64_t>(word)), most = std::max(most, static_cast<int64_t>(word));
    unsigned bits = std::bit_width(static_cast<uint64_t>(most) - static_cast<uint64_t>(least));
    return {static_cast<uint64_t>(least), static_cast<uint8_t>(bits > kWidestField ? 64 : bits)};
  }
  size_t bytes(size_t count) const { return (count * bits + 7) / 8; }
};

void pack(std::span<const uint64_t> words, Frame frame, Bytes& out) {
  put(out, frame.base);
  put(out, frame.bits);
  if (frame.bits == 0) return;
  size_t end = out.size() + frame.bytes(words.size());
  size_t at = out.size();
  out.resize(end + sizeof(uint64_t));
  char* bytes = out.data();
  uint64_t pending = 0;
  unsigned held = 0;
  for (uint64_t word : words) {
    pending |= (word - frame.base) << held;
    std::memcpy(bytes + at, &pending, sizeof pending);
    held += frame.bits;
    at += held / 8;
    pending = held == 64 ? 0 : pending >> (held & ~7U);
    held %= 8;
  }
  out.resize(end);
}

// Packed words, taken off the front of some bytes.
class Packed {
 public:
  Packed(WireReader& in, size_t count) : frame_{in.get<uint64_t>(), in.get<uint8_t>()}, count_(count) {
    require_well_formed(frame_.bits <= kWidestField || frame_.bits == 64, "a packed width is 0 to 56, or 64");
    bytes_ = in.bytes(frame_.bytes(count)).data();
  }

  // Calls `take(index, word)` for each.
  template <class Take>
  void for_each(Take take) const {
    const uint64_t base = frame_.base;
    if (frame_.bits == 0) {
      for (size_t i = 0; i < count_; ++i) take(i, base);
    } else {
      const uint64_t mask = ~uint64_t{0} >> (64 - frame_.bits);
#pragma GCC unroll 4
      for (size_t i = 0, bit = 0; i < count_; ++i, bit += frame_.bits) {
        uint64_t field;
        std::memcpy(&field, bytes_ + bit / 8, sizeof field);
        take(i, base + ((field >> (bit % 8)) & mask));
      }
    }
  }

 private:
  Frame frame_;
  size_t count_;
  const char* bytes_;
};

// The value that most of a spread sample has, if one does.
std::optional<uint64_t> common_value(std::span<const uint64_t> words) {
  std::array<uint64_t, 15> sample{};
  for (size_t i = 0; i < sample.size(); ++i) sample[i] = words[i * words.size() / sample.size()];
  std::ranges::sort(sample);
  uint64_t median = sample[sample.size() / 2];
  if (std::ranges::count(sample, median) * 2 < std::ssize(sample)) return std::nullopt;
  return median;
}

// The smaller of the packed form and the form with exceptions, for one sequence.
class Form {
 public:
  explicit Form(std::span<const uint64_t> words) : words_(words), frame_(Frame::of(words)) {
    size_ = frame_.bytes(words.size());
    if (size_ <= kExceptionsOverhead) return;
    common_ = common_value(words);
    if (!common_) return;
    find_exceptions();
    size_t size = kExceptionsOverhead + Frame::of(gaps_).bytes(gaps_.size()) +
                  Frame::of(exceptions_).bytes(exceptions_.size());
    if (size < size_)
      size_ = size;
    else
      common_.reset();
  }

  size_t size() const { return size_; }
  uint8_t mode() const { return common_ ? kExceptions : 0; }

  void write(Bytes& out) const {
    if (!common_) return pack(words_, frame_, out);
    put(out, *common_);
    put(out, static_cast<uint32_t>(gaps_.size()));
    pack(gaps_, Frame::of(gaps_), out);
    pack(exceptions_, Frame::of(exceptions_), out);
  }

 private:
  static constexpr size_t kExceptionsOverhead = 21;

  // Without a branch for each word, which would be mispredicted.
  void find_exceptions() {
    Buffer room(words_.size() * sizeof(uint32_t));
    const std::span<uint32_t> places = room.as<uint32_t>();
    const uint64_t common = *common_;
    size_t count = 0;
    for (uint32_t place = 0; const uint64_t word : words_) {
      places[count] = place++;
      count += word != common;
    }
    gaps_.resize(count);
    exceptions_.resize(count);
    for (size_t i = 0, next = 0; i < count; next = places[i++] + 1) {
      gaps_[i] = places[i] - next;
      exceptions_[i] = words_[places[i]];
    }
  }

  std::span<const uint64_t> words_;
  Frame frame_;
  std::optional<uint64_t> common_;
  std::vector<uint64_t> gaps_;
  std::vector<uint64_t> exceptions_;
  size_t size_;
};

template <class T>
void decode_exceptions(WireReader& in, std::span<T> out) {
  std::ranges::fill(out, static_cast<T>(in.get<uint64_t>()));
  size_t count = in.get<uint32_t>();
  require_well_formed(count <= out.size(), "there are no more exceptions than values");
  std::vector<uint32_t> places(count);
  Packed(in, count).for_each(
      [at = places.data(), size = out.size(), next = size_t{0}](size_t i, uint64_t gap) mutable {
        require_well_formed(gap < size - next, "an exception lies within its block");
        at[i] = next + gap;
        next += gap + 1;
      });
  Packed(in, count).for_each(
      [at = places.data(), out](size_t i, uint64_t word) { out[at[i]] = static_cast<T>(word); });
}

}  // namespace

bool encode_words(std::span<const uint64_t> words, Bytes& out, size_t limit) {
  constexpr size_t kModeAndFrame = 10;
  Form direct(words);
  if (direct.size() > sizeof(uint64_t)) {
    Buffer room(words.size_bytes() - sizeof(uint64_t));
    const std::span<uint64_t> steps = room.as<uint64_t>();
    for (size_t i = 0; i < steps.size(); ++i) steps[i] = words[i + 1] - words[i];
    Form stepped(steps);
    if (stepped.size() + sizeof(uint64_t) < direct.size()) {
      if (kModeAndFrame + sizeof(uint64_t) + stepped.size() >= limit) return false;
      put<uint8_t>(out, stepped.mode() | kDifferences);
      put(out, words.front());
      stepped.write(out);
      return true;
    }
  }
  if (kModeAndFrame + direct.size() >= limit) return false;
  put(out, direct.mode());
  direct.write(out);
  return true;
}

template <class T>
void decode_words(WireReader& in, std::span<T> out) {
  auto mode = in.get<uint8_t>();
  require_well_formed(mode <= (kDifferences | kExceptions), "a column's encoding is known");
  if (mode == kExceptions) return decode_exceptions(in, out);
  if (mode == 0)
    return Packed(in, out.size()).for_each([out](size_t i, uint64_t word) { out[i] = static_cast<T>(word); });

  auto sum = in.get<uint64_t>();
  out.front() = static_cast<T>(sum);
  std::span<T> rest = out.subspan(1);
  if (mode == kDifferences)
    return Packed(in, rest.size()).for_each([rest, sum](size_t i, uint64_t step) mutable {
      rest[i] = sum += step;
    });
  decode_exceptions(in, rest);
  for (T& value : rest) value = sum += value;
}

template void decode_words(WireReader&, std::span<uint8_t>);
template void decode_words(WireReader&, std::span<uint16_t>);
template void decode_words(WireReader&, std::span<uint32_t>);
template void decode_words(WireReader&, std::span<uint64_t>);

}  // namespace corrow
