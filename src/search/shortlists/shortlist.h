#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time_set.h"
#include "index/buffer.h"
#include "index/derived_cache.h"
#include "search/shortlists/envelope.h"

// A shortlist is the answer to an envelope for some rows of one segment, with all that is needed to tell
// which of those pairs a search inside the envelope keeps. It is the only derived data.
//
// Why a search that is run on it is exact:
// 1. It holds every pair of those prompts that passes the envelope's cuts, window and `where`, and none of
// its
//    strict vetoes. It serves a search only if each of those cuts is implied by the search's, and each strict
//    veto sees no more than one of the search's (shortlists.cc). So it holds every pair of the answer.
// 2. The search tests its own cuts, window and `where` on each pair.
// 3. It tests its own vetoes too. It skips one for a pair only if a loose veto, which sees no less, saw
// nothing.
// 4. A scan reads witnesses in place of the bands only if their cut is implied by its own, and they cover all
// its
//    times (Reader::witnesses_for).
// 5. All this depends only on the rows within the envelope's reach. So it names the segments there, and is
// passed
//    over in a snapshot that has others.
namespace corrow {

// Events copied out of the bands.
struct EventList {
  std::vector<uint32_t> rows;                  // Counted from the first row of the first segment in reach.
  std::vector<std::optional<Buffer>> columns;  // Those of the plan's schema that its search tested.

  size_t size() const { return rows.size(); }
  size_t bytes() const;
};

// The other columns of a shortlist's events, as results have needed them. They are kept apart, since they may
// be larger than the list and are quicker to read again. Safe to use from many threads.
class LateColumns : public Derived {
 public:
  // Null if it has not been added.
  const Buffer* find(const EventList& events, size_t column) const;
  const Buffer& add(const EventList& events, size_t column, Buffer values);
  size_t bytes() const override { return bytes_; }

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<const EventList*, size_t>, Buffer> columns_;
  std::atomic<size_t> bytes_ = sizeof(LateColumns);
};

// Every event that passes a role's cut in some times, in event order. There may be others.
struct Witnesses {
  TimeSet times;
  EventList events;
};

// An envelope, as it was planned.
struct Recipe {
  Envelope envelope;
  Schema schema;
  Offsets reach;
  std::vector<expr::Expression> role_cuts;
};

// The segments that lie within some reach of one, itself included.
struct Surroundings {
  using Segments = std::vector<std::pair<Address, uint32_t>>;  // The footer, and the rows in the snapshot.
  Segments segments;
  uint64_t first_row = 0;

  // Nullopt if their columns differ, or 32 bits can't number their rows.
  static std::optional<Surroundings> of(const Timeline& timeline, const Timeline::Segment& segment,
                                        Offsets reach);
};

// Which vetoes may drop a pair. Vetoes share a bit if there are more than eight.
using Doubt = uint8_t;
inline Doubt doubt_of(size_t veto) { return 1 << veto % 8; }

struct Shortlist final : Derived {
  std::shared_ptr<const Recipe> recipe;
  Surroundings::Segments surroundings;
  uint32_t first = 0;  // The segment's rows in which its prompts lie.
  uint32_t end = 0;
  bool crowded = false;    // They have too many pairs to list or to keep, and nothing follows.
  bool in_making = false;  // It only says that a list is about to come.
  Clock::time_point expiry = Clock::time_point::max();

  EventList prompts;  // One for each pair, in the result's order.
  EventList delayed;
  std::vector<Doubt> doubts;         // For each pair, the loose vetoes that see something.
  std::vector<Witnesses> witnesses;  // For each of the recipe's roles.
  mutable std::atomic<std::weak_ptr<LateColumns>> late_columns;

  size_t bytes() const override;
  // Making a list costs more than one search. So where lists push each other out, their rows count as crowded
  // for a while.
  std::shared_ptr<const Derived> remnant() const override;
};

// The notices of all lists that a node is making are also kept beside this.
inline constexpr SegmentInfo kAnySegment;

// How a search stands to a recipe.
struct Fit {
  bool serves = false;
  bool suffices = false;      // It was made for searches like this one, and another would be no better.
  std::vector<Doubt> doubts;  // For each veto, its loose one's bit; 0 if it has none.
  std::vector<std::vector<size_t>>
      witnesses;  // For each role, the recipe's roles whose cuts are no stricter.
};

// A shortlist as one search uses it.
struct Listed {
  std::shared_ptr<const Shortlist> list;
  const Fit* fit = nullptr;
  const Timeline::Segment* segment = nullptr;
  uint64_t first_row = 0;  // In the snapshot, of the first segment in reach.
};

// Some of its events.
struct ListedEvents {
  const Listed* of = nullptr;
  const EventList* events = nullptr;
};

}  // namespace corrow
