#pragma once

#include <set>

#include "membership/calls.h"
#include "volumes/backlog.h"
#include "volumes/hedge_budget.h"
#include "volumes/holder.h"

namespace corrow::cluster {

// A range of one fragment, to be had from wherever it can be.
struct Want {
  Range range;
  VolumePtr volume;
  std::span<char> out;
  // Once it is not kUnreadable, `out` is filled. A rebuilt fragment's length counts the padding.
  Outcome outcome = kUnreadable;
};

// What one node's reads have learned, and where they count.
struct ReadState {
  Context context;
  Holder& holder;
  // Apart, since bulk reads queue behind each other and would use up the budget of those that someone awaits.
  HedgeBudget small_reads;
  HedgeBudget bulk_reads;
  BusyNodes busy_nodes{context.peers};
  Backlog backlog;
  Counter& hedged_bytes = context.counters["hedged_bytes"];
  Counter& rebuilt_bytes = context.counters["rebuilt_bytes"];
};

// One try at a set of wants. It asks the best placed slots first, and more as those fail or run late, until
// it has the range itself or the same range of k other fragments. A slot is asked again only to check its
// share.
class Gather {
 public:
  Gather(ReadState& state, std::span<Want> wants, const ReadManner& manner);
  enum class Result {
    kFilled,
    kLacking,  // Some want is not.
    kCutOff,   // The same, since all who could still answer are silent. This node may be the one that is cut
               // off.
  };
  Result run();

 private:
  // Sets of slots, a bit each.
  using Slots = uint32_t;
  using Owner = std::shared_ptr<const Bytes>;  // Keeps a share's bytes until its rebuild.
  struct Progress {
    Slots asked = 0;
    Slots awaited = 0;  // Under way, late or not.
    Slots late = 0;
    struct Share {
      int slot;
      std::string_view bytes;
      Owner owner;
      Outcome length;
    };
    std::vector<Share> shares;  // Of other fragments.
    bool doubted = false;       // A rebuild gave wrong bytes, so holders must check their shares.
  };
  struct Ask {
    size_t want;
    int slot;
    bool unchecked = false;  // It is a kShare.
  };
  struct Call {
    NodeId node = 0;
    std::vector<Ask> asks;
    size_t bytes = 0;
    Clock::time_point sent;
    ReadName name = 0;
    Clock::time_point in_hand;  // When the holder last said that it has the call in a queue; or `sent`.
    // Its lateness counts from here: from `sent`, or from when its disk was last found merely busy.
    Clock::time_point excused_until;
    Duration usual{};
    Duration patience{};  // It is not late before this, whatever is usual.
    bool under_way = true;
    bool hedged = false;
    std::shared_ptr<void> in_backlog;
  };
  // Of a slot as a source; the best first.
  enum class Prospect { kLocal, kSound, kSlow, kSilent, kUnlikely };

  bool is_direct(const Ask& ask) const;
  Range range_for(const Ask& ask) const;
  bool own_disk_lags(const Want& want);
  Prospect prospect(const Ask& ask);
  std::vector<std::pair<Prospect, Ask>> untried(size_t want);
  size_t backlog_of(const Ask& ask);
  bool may_pass_over(const Ask& ask) const;
  bool is_in_silent_rack(NodeId holder) const;
  bool is_left_behind(NodeId holder) const;
  void plan(size_t want);
  void enqueue(Ask ask);
  void forget(size_t want, int slot);

  void send();
  void read_locally();
  void receive(Calls::Answer answer);
  void conclude(Call& call, Reply answer, Clock::time_point arrived);
  bool may_be_queued(Call& call);
  void hedge();
  bool is_cut_off() const;
  void settle(const Ask& ask, Outcome outcome, std::string_view bytes, const Owner& owner);
  void rebuild(size_t want);

  ReadState& state_;
  const std::span<Want> wants_;
  const ReadManner& manner_;
  Health& health_;
  const Work work_;
  HedgeBudget& budget_;
  const Duration least_silence_;  // Of a silent node, before it is passed over.
  const std::shared_ptr<const Roster> roster_;
  std::vector<Progress> progress_;
  size_t unfilled_ = 0;
  std::map<NodeId, Standing> standings_;  // Looked up once between waits.
  std::map<uint64_t, bool> lagging_;      // By volume.
  std::set<NodeId> passed_over_;          // They are up, yet others are asked in their place.
  std::map<NodeId, std::vector<Ask>> unsent_;
  std::vector<Ask> local_;
  std::vector<Call> sent_;
  size_t under_way_ = 0;
  std::optional<Duration> slowest_answer_;
  std::optional<Calls> calls_;  // Most reads of the index need none.
};

}  // namespace corrow::cluster
