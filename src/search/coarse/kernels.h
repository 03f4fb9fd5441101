#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "index/code_column.h"
#include "index/ticks.h"

namespace corrow::coarse {

// Of 64 entries.
using Mask = uint64_t;

// In steps. Far more than rounding can move a value on a grid.
inline constexpr double kGridRounding = 1e-6;

// A set of codes, laid out so that two byte shuffles test a whole vector.
struct CodeSet {
  std::array<std::array<uint8_t, 16>, 2> bits{};  // By a code's top bit and low four bits.

  bool has(uint8_t code) const { return bits[code / 128][code % 16] >> code / 16 % 8 & 1; }
  void insert(uint8_t code) { bits[code / 128][code % 16] |= 1 << code / 16 % 8; }
};

// A test of two entries' codes that passes all that are close: within a radius, or equal in some column.
struct Closeness {
  static constexpr uint8_t kLimit = 200;
  // The codes of x, y and z, and of the column that must be equal. Null where there is no such test.
  using Columns = std::array<const uint8_t*, 4>;

  // A difference of codes, shifted and held to 15, indexes `squares`. Three of those add up to at most
  // kLimit.
  int shift = 0;
  std::array<uint8_t, 16> squares{};

  // `steps` is the radius, in steps of the grid. False if that shuts out nothing.
  bool set_radius(double steps);
  // After that, turns it into a test that passes only entries within this radius, if both lie on the grid.
  void set_sure_radius(double steps);
};

// Tubes around lines that are known only roughly, side by side. See line_distance() in expr/interval_rules.cc
// for the bound.
struct Lines {
  struct Ball {
    std::array<double, 3> centre;
    double radius;
  };
  // Far more than rounding can move a distance, as a share of its terms.
  static constexpr double kRounding = 1e-6;

  explicit Lines(size_t count);
  void set(size_t index, const Ball& through, const Ball& direction, double radius);

  std::array<std::vector<double>, 3> through, along;  // The direction has length 1.
  // At some distance from `through`, a tube reaches no further than its width and its spread times that.
  std::vector<double> width, spread;
};

// The coarse pass's inner loops, compiled for this processor. Every processor gives the same results.
class Kernels {
 public:
  static const Kernels& best();

  // Clears the bits whose codes are not in `set`, and returns how many bits are left. It reads no code of an
  // empty mask, unless `in_order` says that most codes, and those that follow, will be wanted.
  virtual size_t keep(const CodeColumn& column, size_t first_word, const CodeSet& set, std::span<Mask> masks,
                      bool in_order) const = 0;

  // Appends each anchor, in the high half, with each of the others from `first[anchor]` to before
  // `end[anchor]` that may be close to it. False once `out` has over `most`.
  virtual bool join_lists(const Closeness& closeness, const Closeness::Columns& anchors,
                          const Closeness::Columns& others, std::span<const uint32_t> first,
                          std::span<const uint32_t> end, size_t most, std::vector<uint64_t>& out) const = 0;

  struct Sphere {
    uint32_t sure, possible;  // Its radius in steps of the grid, squared.
    std::array<uint8_t, 3> last_codes{};
  };
  // Lowers each verdict to whether two points lie within the radius. A point has a byte for each axis.
  virtual void lower(const Sphere& sphere, std::span<const uint32_t> points, const uint32_t* others,
                     uint8_t* verdicts) const = 0;

  // For each window, `first` gets an entry before which all lie before its start, and `end` one from which on
  // none lies before its end. If `has_guesses`, `first` comes with an entry nearby. Else it is quickest if
  // the windows ascend.
  virtual void locate(const Ticks& ticks, std::span<const Nanos> starts, const Nanos* ends, bool has_guesses,
                      uint32_t* first, uint32_t* end) const = 0;

  // What a visitor must pass beside an anchor. Each part may be null.
  struct Test {
    Closeness closeness;
    Closeness::Columns anchors{}, visitors{};
    const uint8_t* codes = nullptr;  // The visitors', which must be in `set`.
    CodeSet set;
    const Lines* lines = nullptr;  // The visitors', which must hold the anchor's point.
    const Lines::Ball* points = nullptr;
  };
  struct Round {
    uint32_t most;  // Hits for each anchor. It also stops after as many words.
    bool latest_first;
  };
  struct Hits {
    std::vector<uint32_t> anchors, visitors;
  };
  // Replaces `hits` by those of some of the `open` anchors, and returns how many anchors those are. Each
  // meets visitors from `first[anchor]` to before `end[anchor]`, and those are left with what it has not met.
  virtual size_t meet(const Test& test, std::span<const uint32_t> open, uint32_t* first, uint32_t* end,
                      Round round, Hits& hits) const = 0;

  // Which entries of one layer may make a pair.
  struct Reach {
    const Closeness& closeness;
    Closeness::Columns columns;
    const Ticks& ticks;
    Nanos window;  // Its end.
  };

  // For each anchor, a bit for each of the 16 entries after it, or before it, that is in reach and in
  // `others`. Those are the masks from `first_word` on. It sets kBeyond instead if an entry further off may
  // be, or lies before those.
  static constexpr size_t kNeighbours = 16;
  static constexpr uint32_t kBeyond = 1 << kNeighbours;
  virtual void neighbours(const Reach& reach, std::span<const uint32_t> anchors, bool forward,
                          size_t first_word, std::span<const Mask> others, uint32_t* out) const = 0;

  // Appends each entry of `anchors`, which is the mask of `word`, with each close one of `others` among the
  // `lags` entries after it, or before it. The earlier entry is in the high half. `others` points
  // to the mask of `word`, amid those of all that are in reach, and one more.
  virtual void join_crowd(const Reach& reach, size_t word, Mask anchors, bool forward, size_t lags,
                          const Mask* others, std::vector<uint64_t>& out) const = 0;

  // Clears the bits of the prompts, in at most kMostLagWords from `first_word` on, that have no entry of
  // `delayed` in reach. It tries the entries 1, 2, ... away for a whole word at once, and keeps what
  // `most_lags`, which is under 64, leave open. `delayed` has one more word.
  static constexpr size_t kMostLagWords = 256;
  virtual void mark_by_lags(const Reach& reach, size_t most_lags, size_t first_word, std::span<Mask> prompts,
                            const Mask* delayed) const = 0;

  // What makes a pair in reach sure. The masks go beside those of all that may be members.
  struct Surely {
    Closeness closeness;
    Nanos window_start;
    const Mask* prompts;
    const Mask* delayed;
  };
  // Pairs each prompt with its neighbours in `delayed`, which has one more word. Returns how many pairs are
  // sure, and appends the others. A prompt whose window may hold more entries is instead added to `crowded`.
  virtual size_t count_by_lags(const Reach& reach, const Surely& surely, size_t first_word,
                               std::span<const Mask> prompts, const Mask* delayed, Mask* crowded,
                               std::vector<uint64_t>& out) const = 0;

 protected:
  ~Kernels() = default;
};

}  // namespace corrow::coarse
