#pragma once

#include <array>
#include <span>
#include <vector>

#include "index/book.h"

// A segment's coincidence index is a few skims: the sketches of some of its rows. docs/formats/segment.md
// describes what is stored.
namespace corrow {

// How rare a row is. Each code of some columns has a rarity, and a row has the highest of its codes'. About
// one row in 2^n has rarity n or more, but readers rely on the tables alone.
using Rarity = uint8_t;
inline constexpr Rarity kRarest = 7;

struct Skim {
  enum Kind : uint8_t {
    kOfCodes,   // The rows whose code in `column` is at least `least`.
    kOfRarity,  // The rows whose rarity is.
    // Every row from the time of such a row until `span` after. The first and last rows count as such.
    kOfFollowers,
    // The members of pairs, and every row within `span` of one that is as rare as the commoner member must
    // be. A prompt lies in no burst, and has a rarity of at least `least`; its delayed event has
    // `least_delayed`, follows within `span`, and lies within `reach`. A prompt within `span` of the last row
    // needs no partner.
    kOfPairs,
  };
  static constexpr uint32_t kAnyReach = UINT32_MAX;

  Rarity least_around() const { return least < least_delayed ? least : least_delayed; }

  Nanos span = 0;
  PiecePlace place;
  uint32_t rows = 0;
  // The sum over the axes of (the difference of the codes, less 1) squared. Or with Skims::key, 0 for equal
  // codes in that column.
  uint32_t reach = kAnyReach;
  uint32_t column = 0;
  Kind kind = kOfCodes;
  uint8_t least = 0;
  Rarity least_delayed = 0;
  std::array<uint8_t, 5> unused{};
};

struct Skims {
  static constexpr uint32_t kNoKey = UINT32_MAX;

  struct Rarities {
    uint32_t column;
    std::array<Rarity, Book::kCodes> of_code;
  };
  struct Burst {
    uint32_t first;
    uint32_t end;
  };

  // Throws kInternal if it is malformed.
  static Skims parse(const Buffer& stored, const Footer& footer);
  Bytes encode() const;
  size_t bytes() const;

  // Null if the column has no say.
  const Rarity* rarities_of(size_t column) const;

  std::vector<Skim> all;  // The smallest first.
  std::vector<Rarities> rarities;
  std::vector<Burst> bursts;  // In order, and apart.
  uint32_t key = kNoKey;      // Without positions, the column in which close events are equal.
};

}  // namespace corrow
