#pragma once

#include <condition_variable>
#include <map>
#include <set>
#include <unordered_map>

#include "gateway/allowance.h"
#include "gateway/attention.h"
#include "gateway/branches.h"
#include "gateway/cost.h"
#include "gateway/deal.h"
#include "gateway/few.h"
#include "gateway/ledger.h"
#include "gateway/paces.h"
#include "gateway/probation.h"
#include "worker/forecast.h"

namespace corrow {

// Runs one search across the cluster: one call to each node carries all its slices, and what comes back
// unfinished goes out again. It asks only for as many rows as it may hold, and only while advance() is being
// called, so a slow reader occupies no worker. For one thread.
//
// scatter.cc sends calls and takes replies. scatter_review.cc deals with the calls that are late.
class Scatter {
 public:
  struct Counts {
    explicit Counts(Counters& counters);

    Counter& hedged;     // Calls whose slices went to other holders as well,
    Counter& lost;       // and those of them that could not wait for the allowance.
    Counter& bypassed;   // Heads of branches.
    Counter& repeated;   // Calls that came out of the allowance.
    Counter& questions;  // About calls that were late.
  };
  // What the searches of a gateway share.
  struct Context {
    Peers& peers;
    ObjectReader& reader;
    RosterNow roster;
    Paces& paces;
    Probation& probation;
    Forecast& forecast;
    Branches& branches;
    Allowance& allowance;
    Counts& counts;
    size_t most_direct = SIZE_MAX;  // With more first calls than this, they go by branches.
    std::function<float()> stretch = [] { return 1; };  // Of this node: see CorePace.
    std::function<size_t(const std::string& user)> join_line = [](const std::string&) {
      return 0;
    };  // See Door.
  };

  // `ledger` is empty.
  Scatter(Query query, std::shared_ptr<const Timeline> timeline, Schema schema, std::span<const Slice> slices,
          Ledger ledger, Context context);
  ~Scatter();

  // Sends what fits a window of `window_bytes`, and takes replies, until the ledger has rows or is complete,
  // or `until` has passed. Throws kRetry, naming the runs, if no node in reach can do some slice; and once
  // `gone` says so.
  void advance(size_t window_bytes, Clock::time_point until, const std::function<bool()>& gone);

  Ledger& ledger() { return ledger_; }
  // Whether the nodes have found the search dear, or its shape is known to be.
  bool is_dear() const { return corrow::is_dear(size_); }
  // Whether no node has lately worked on the search, or kept it waiting for other work.
  bool is_stalled() const;
  // The slowest node is the one whose calls took longest, or were longest out when others overtook them.
  Cost cost() const;
  // Where the time has gone, for the log.
  std::string account() const;

 private:
  using Part = Ledger::Part;
  struct Call {
    NodeId node = 0;
    std::vector<Part> parts;
    uint64_t rows = 0;
    size_t expected_bytes = 0;
    float most_slowness = kAnySlowness;
    bool repeats = false;
    std::optional<uint32_t> branch;
    Clock::time_point sent;
    Attention known;                         // By the node's last word on it.
    Attention last_worked;                   // Its last word that showed more work.
    std::optional<Clock::time_point> asked;  // Set while a newer word is awaited.
    bool told = false;                       // That has come since the last review.
    bool hedged = false;
    std::stop_source cancel;

    Attention at_least(Clock::time_point now) const {
      return {.took = now - sent, .work = known.work, .disk = known.disk};
    }
    // Asking only as a call's age doubles keeps a long queue from being asked about without end.
    bool word_is_old(Clock::time_point now) const { return now - sent >= 2 * known.took; }
    Duration idle() const { return known.took - last_worked.took; }
  };
  struct Branch {
    NodeId head = 0;
    std::vector<uint32_t> calls;
    size_t open = 0;
    bool heard = false;  // Until then its calls may have been answered long ago.
    bool doubted = false;
    std::stop_source cancel;
  };
  struct Answer {
    uint32_t call = 0;
    std::expected<SliceReply, Error> reply;
    Duration took{};
  };
  struct Word {
    uint32_t call = 0;
    std::optional<EffortReply> reply;
    Duration took{};
  };
  struct Inbox {
    std::mutex mutex;
    std::condition_variable arrived;
    std::vector<Answer> replies;
    size_t enough = 1;    // Replies to wake the search for.
    bool urgent = false;  // One of them is reason enough.
    std::vector<Word> words;
    std::vector<std::pair<uint32_t, bool>> branches;  // That were heard from, or else have failed.
    Schema schema;

    void put(uint32_t call, Reply reply, Duration took);
    bool is_due() const { return urgent || replies.size() >= enough; }
  };
  struct Worker {
    uint64_t rows = 0;  // Of this search, in calls to it now.
    bool called = false;
    bool stalled = false;
    bool lagging = false;         // It is on probation.
    bool suspect = false;         // It gave poor attention, and there were too few others to compare it with.
    bool warming = false;         // It has declined slices.
    bool has_more = false;        // Than it has in calls.
    std::optional<double> share;  // Of a core, in its last reply.
    Duration work{};              // In all its replies.
    Duration took{};              // Likewise.
    uint64_t rows_done = 0;       // Likewise.
    std::optional<Duration> size;  // Of the search, by its last reply.
    float stretch = 1;             // In its last reply.
    Duration overtaken{};          // For how long those calls were out that another holder answered first.
    std::optional<float> disk_slowness;  // By its last word.
    // The calls to it that dispatch() is putting together: of what it must do, and of what it may hand back.
    std::array<std::optional<uint32_t>, 2> forming;

    bool slow() const { return lagging || suspect; }
  };
  struct Choice {
    NodeId node = 0;
    float most_slowness = kAnySlowness;
  };

  void open(std::span<const Slice> slices);
  std::vector<double> speeds() const;
  void compare_nodes() const;
  std::vector<Hand>::iterator hand_of(Part part);
  Holders holders_of(Part part);
  void look_up_holders();
  void dispatch();
  std::optional<Choice> choose(Part part, bool by_rank);
  void assign(Part part, Choice choice, uint64_t rows, size_t bytes);
  float slowest_relief(Part part);
  Worker& worker(NodeId node);
  void look_up_health(NodeId node, Worker& worker) const;
  void settle_size();
  Rank rank_at(NodeId node);
  void send_formed();
  Bytes own_part_of_request(uint32_t id);
  void send_by_branches(std::vector<uint32_t> ids);
  size_t replies_to_await();
  void receive(Clock::time_point until);
  void accept(uint32_t id, SliceReply reply);
  void share_out(std::span<const Part> left, double seconds_for_row);
  void deal_again(Part part, NodeId node);
  void give_up(uint32_t id, const Error& error);
  void note_no_answer(NodeId node);
  Call end_call(uint32_t id);
  bool wants_call(Part part) const;
  void withdraw(uint32_t id);
  void bypass(uint32_t branch);
  void requeue(Call& call);
  void wait_again(Part part) { waiting_.emplace(part->slice.from, part); }
  [[noreturn]] static void refuse(const std::set<uint32_t>& runs, std::string_view why);
  const Timeline::Segment& segment_of(Part part) const;
  uint32_t run_of(Part part) const { return timeline_->runs[segment_of(part).run].number; }

  Duration patience() const;
  bool is_under_load() const;
  void allow_for_load();
  void note_delay(NodeId node, Duration delay);
  Duration time_for_answer() const;
  void judge(std::span<const Answer> answers, std::span<const Word> words);
  void note_lane(Duration size);
  void take_word(uint32_t id, const Attention& known);
  void review();
  void review_branches(Clock::time_point now);
  void review_call(uint32_t id, const Norm& norm, Clock::time_point now);
  void ask_questions(Norm norm, Clock::time_point now);
  bool is_heard(const Call& call) const { return !call.branch || branches_.at(*call.branch).heard; }
  bool is_among(Few& few, NodeId node) const;
  bool is_lost(NodeId node);
  bool is_late(const Call& call, const Norm& norm, Clock::time_point now);
  Norm norm_among(std::vector<double> shares, size_t nodes) const;
  Norm norm_of_replies() const;
  Norm norm_at(Clock::time_point now) const;
  void ask_effort(uint32_t id);
  void ping(NodeId node);
  void accuse(NodeId node, Duration took);
  void blame(NodeId node, Duration took, const Norm& norm);
  void refuse_if_cut_off();

  const Query query_;
  const SharedBytes common_ = std::make_shared<const Bytes>(encode(query_));
  const std::shared_ptr<const Timeline> timeline_;
  const Context context_;
  Peers& peers_ = context_.peers;
  const std::shared_ptr<const cluster::Roster> roster_ = context_.roster();
  const Duration forecast_ = context_.forecast.size(query_.user, query_.shape);
  Duration size_ = forecast_;
  size_t lane_ = lane_of(size_);
  const Rank first_rank_;
  std::optional<size_t> own_ahead_;  // The user's searches in the line when this one joined it.
  const Clock::time_point started_ = first_rank_.began;
  const uint64_t first_id_ = random_id();  // Nodes know a call by this plus its number.

  // Until it has a result, or some node finds it dear.
  std::shared_ptr<void> is_waiting_ =
      is_dear() ? nullptr : context_.paces.note_waiting(query_.user, lane_, started_);
  Ledger ledger_;
  size_t window_bytes_ = 0;
  std::unordered_map<uint64_t, uint32_t> volumes_;  // Their places in `holders_`.
  std::vector<Holders> holders_;
  std::vector<Hand> hands_;  // In order.
  Clock::time_point holders_seen_;
  std::unordered_map<NodeId, Worker> workers_;
  std::map<Cursor, Part> waiting_;  // The parts that want a call.
  std::map<uint32_t, Call> calls_;
  std::map<uint32_t, Branch> branches_;
  uint32_t next_call_ = 0;
  uint32_t unsent_ = 0;       // The first call that is still forming.
  uint32_t first_round_ = 0;  // Its number of calls.
  uint64_t first_rows_ = 0;
  size_t expected_bytes_ = 0;  // From all calls.
  float stretch_ = 1;
  bool has_hedged_ = false;
  Few accused_;
  Few left_out_;  // On probation, so their calls moved whatever the allowance.
  Few soon_lost_;
  size_t replies_ = 0;
  std::array<std::pair<Duration, NodeId>, kMostInTrouble + 1>
      latest_{};                    // Of the nodes that spoke, latest first.
  Duration half_answered_after_{};  // Of the first round.
  Duration work_done_{};
  size_t slices_done_ = 0;
  Clock::time_point last_work_ = started_;
  Duration excused_{};                    // Silence, as of the last review.
  Duration least_silence_{};              // That this thread's own waits for a core would explain.
  Duration cold_patience_ = kWorthAMove;  // For its largest segment.
  Clock::time_point next_review_ = started_ + kWorthAMove / 2;
  size_t questions_left_ = 0;
  Clock::time_point next_questions_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
};

}  // namespace corrow
