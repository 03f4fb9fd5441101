#include "gateway/scatter.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "gateway/grid.h"
#include "worker/homes.h"
#include "worker/slice_job.h"

namespace corrow {
namespace {

// A call may wait in a node's line for any time. The review gives up those that are stuck.
constexpr Duration kCallTimeout = 24h;
// A slice that is dense with pairs goes out in pieces of about this many bytes, so that several nodes and
// cores work on the rows that are wanted next.
constexpr size_t kPieceBytes = 1 << 20;
// With more bytes of results than this for each row, making them is the work, and any holder does as well.
constexpr double kCrowdDensity = 16;
constexpr size_t kLeastCallBytes = 64 << 10;
// Rows far ahead may fill the window. Those wanted sooner may then take this many windows in all.
constexpr size_t kMostWindows = 3;

uint64_t rows_of(const Slice& slice) { return slice.end - slice.from.prompt; }

}  // namespace

Scatter::Counts::Counts(Counters& counters)
    : hedged(counters["slice_calls_hedged"]),
      lost(counters["slice_calls_lost"]),
      bypassed(counters["branches_bypassed"]),
      repeated(counters["search_calls_repeated"]),
      questions(counters["search_questions"]) {}

Scatter::Scatter(Query query, std::shared_ptr<const Timeline> timeline, Schema schema,
                 std::span<const Slice> slices, Ledger ledger, Context context)
    : query_(std::move(query)),
      timeline_(std::move(timeline)),
      context_(std::move(context)),
      ledger_(std::move(ledger)) {
  inbox_->schema = std::move(schema);
  allow_for_load();
  open(slices);
}

Scatter::~Scatter() {
  for (auto& [id, call] : calls_) call.cancel.request_stop();
  for (auto& [id, branch] : branches_) branch.cancel.request_stop();
}

// This is all that most slices cost the gateway: each is dealt to one of its first two sound holders, and
// goes into that node's bundle. Those that need more thought wait for dispatch().
void Scatter::open(std::span<const Slice> slices) {
  std::vector<std::pair<const Timeline::Segment*, uint32_t>> places;
  places.reserve(slices.size());
  uint32_t most_rows = 0;
  auto segment = timeline_->segments.begin();
  for (const Slice& slice : slices) {
    const auto is_passed = [&] { return segment->first_row + segment->rows <= slice.from.prompt; };
    if (is_passed()) ++segment;
    if (is_passed()) segment = timeline_->segments.begin() + timeline_->segment_of(slice.from.prompt);
    const Address& footer = segment->stored.footer;
    const auto volume = volumes_.try_emplace(footer.volume, volumes_.size()).first;
    places.emplace_back(&*segment, volume->second);
    most_rows = std::max(most_rows, segment->rows);
  }
  cold_patience_ = worth_a_move(most_rows);
  look_up_holders();

  std::vector<Holders> sound(holders_.size());
  for (const auto& [all, some] : std::views::zip(holders_, sound)) {
    std::ranges::copy_if(all, std::back_inserter(some),
                         [this](NodeId node) { return !worker(node).stalled && !worker(node).slow(); });
  }
  const Bursts bursts(*timeline_);
  hands_.reserve(slices.size());
  for (const auto& [slice, place] : std::views::zip(slices, places)) {
    const SegmentInfo& stored = place.first->stored;
    const Holders holders = home_first(stored.footer, sound[place.second], *roster_);
    if (holders.empty()) {
      wait_again(ledger_.open(slice));
      continue;
    }
    const size_t pieces = bursts.is_heavy(stored) ? holders.size() : 1;
    const uint64_t rows = (stored.rows + pieces - 1) / pieces;
    for (size_t piece = 0; piece < pieces; ++piece) {
      const uint64_t first = place.first->first_row + piece * rows;
      const Slice part{std::max(slice.from, {first}), std::min(slice.end, first + rows)};
      if (part.from.prompt >= part.end) continue;
      hands_.emplace_back(part, bursts.weight(stored) * rows_of(part), holders[piece],
                          holders[(piece + 1) % holders.size()]);
    }
  }
  even_out(hands_, speeds());

  std::unordered_map<NodeId, std::vector<Slice>> bundles;
  const bool expects_rows = ledger_.density() > 0;
  for (const Hand& hand : hands_) {
    if (expects_rows) {
      wait_again(ledger_.open(hand.slice));
    } else {
      bundles[hand.node].push_back(hand.slice);
    }
  }
  for (auto& [node, bundle] : bundles) {
    uint64_t rows = 0;
    for (const Slice& slice : bundle) rows += rows_of(slice);
    assign(ledger_.open_bundle(std::move(bundle)), {node}, rows, 0);
    worker(node).forming = {};
  }
}

// Of the holders, by node. One that does not tell its cores is taken to be like this one.
std::vector<double> Scatter::speeds() const {
  const std::vector<Paces::Outlook> outlooks = context_.paces.outlook(lane_, *roster_);
  auto cores_of = [this](NodeId node) { return (*roster_)[node].cores; };
  std::vector<double> speeds;
  for (const NodeId node : workers_ | std::views::keys) {
    speeds.resize(std::max<size_t>(speeds.size(), node + 1));
    speeds[node] = cores_of(node) > 0 ? cores_of(node) : std::max(cores_of(peers_.self()), 1U);
    if (node < outlooks.size()) speeds[node] /= outlooks[node].slowness * outlooks[node].cost;
  }
  return speeds;
}

// A node that did only a part of what it was dealt, or relieved another, is taken to have had like rows.
void Scatter::compare_nodes() const {
  std::unordered_map<NodeId, std::pair<double, uint64_t>> dealt;
  for (const Hand& hand : hands_) {
    auto& [weight, rows] = dealt[hand.node];
    weight += hand.weight;
    rows += rows_of(hand.slice);
  }
  std::vector<Paces::Showing> showings;
  for (const auto& [node, its] : dealt) {
    const auto& [weight, rows] = its;
    const Worker& done = workers_.at(node);
    if (done.rows_done > 0)
      showings.emplace_back(node, done.work, done.stretch, weight * done.rows_done / rows);
  }
  if (showings.size() > kMostInTrouble) context_.paces.compare(showings);
}

std::vector<Hand>::iterator Scatter::hand_of(Part part) {
  const uint64_t row = part->slice.from.prompt;
  const auto hand =
      std::ranges::upper_bound(hands_, row, {}, [](const Hand& each) { return each.slice.end; });
  return hand != hands_.end() && hand->slice.from.prompt <= row ? hand : hands_.end();
}

// The node that it was dealt to comes first.
Holders Scatter::holders_of(Part part) {
  const Address& footer = segment_of(part).stored.footer;
  Holders holders = home_first(footer, holders_[volumes_.at(footer.volume)], *roster_);
  if (const auto hand = hand_of(part); hand != hands_.end())
    std::ranges::stable_partition(holders, [&](NodeId node) { return node == hand->node; });
  return holders;
}

void Scatter::advance(size_t window_bytes, Clock::time_point until, const std::function<bool()>& gone) {
  window_bytes_ = window_bytes;
  receive({});
  while (true) {
    if (gone()) fail(Fault::kRetry, "the client has gone");
    dispatch();
    review();
    if (ledger_.has_rows() || ledger_.complete()) return is_waiting_.reset();
    if (Clock::now() >= until) return;
    receive(std::min(until, next_review_));
  }
}

void Scatter::look_up_holders() {
  std::vector<uint64_t> volumes(volumes_.size());
  for (const auto& [volume, place] : volumes_) volumes[place] = volume;
  holders_ = context_.reader.holders(volumes);
  holders_seen_ = Clock::now();
}

void Scatter::dispatch() {
  // Nodes come and go while a long search runs.
  if (!waiting_.empty() && Clock::now() - holders_seen_ >= kSliceWorkTime) look_up_holders();
  size_t held_before = 0;
  Part counted = ledger_.begin();
  while (!waiting_.empty()) {
    const Part part = waiting_.begin()->second;
    const bool idle = part->calls.empty();
    if (idle && ledger_.held_bytes() + expected_bytes_ >= window_bytes_ && part != ledger_.begin()) {
      for (; counted != part && held_before + expected_bytes_ < window_bytes_; ++counted)
        held_before += counted->bytes;
      if (held_before + expected_bytes_ >= window_bytes_ ||
          ledger_.held_bytes() + expected_bytes_ >= kMostWindows * window_bytes_) {
        break;
      }
    }
    waiting_.erase(waiting_.begin());

    const Slice& slice = part->slice;
    const double density = ledger_.density(part);
    const bool whole = !idle || density * (rows_of(slice) - 1) < 2 * kPieceBytes;
    if (!whole) wait_again(ledger_.split(part, std::max(1.0, kPieceBytes / density)));

    const uint64_t rows = rows_of(slice);
    if (const std::optional<Choice> choice = choose(part, /*by_rank=*/whole || density < kCrowdDensity))
      assign(part, *choice, rows, density * rows);
  }
  if (unsent_ < next_call_) send_formed();
}

void Scatter::assign(Part part, Choice choice, uint64_t rows, size_t bytes) {
  Worker& chosen = worker(choice.node);
  std::optional<uint32_t>& forming = chosen.forming[choice.most_slowness < kAnySlowness];
  if (!forming) forming = next_call_++;
  Call& call = calls_[*forming];
  call.node = choice.node;
  call.most_slowness = std::min(call.most_slowness, choice.most_slowness);
  call.repeats |= std::exchange(part->again, false);
  call.parts.push_back(part);
  call.rows += rows;
  call.expected_bytes += bytes;
  part->calls.push_back(*forming);
  chosen.rows += rows;
  expected_bytes_ += bytes;
}

Scatter::Worker& Scatter::worker(NodeId node) {
  auto [entry, added] = workers_.try_emplace(node);
  if (added) look_up_health(node, entry->second);
  return entry->second;
}

void Scatter::look_up_health(NodeId node, Worker& worker) const {
  const Standing standing =
      peers_.health().standing(node, Work::kSearch, std::max({patience(), excused_, least_silence_}));
  worker.stalled = standing.silent;
  worker.lagging = standing.lag > 0s;
}

// Of the sound holders that have not failed the part and are not at work on it, the first, which has it
// in memory. Otherwise the least busy.
//
// Work leaves a node that answers only for a disk that is quick enough. If all are slow, a spare would be
// later still, and its reads would hold up its own slices until those moved too. See
// journal/bugs/k19-cold-spares.md.
std::optional<Scatter::Choice> Scatter::choose(Part part, bool by_rank) {
  std::optional<Choice> best;
  std::tuple<bool, bool, bool, uint64_t> least;
  auto answers = [&](uint32_t call) { return !worker(calls_.at(call).node).stalled; };
  const bool is_attended = std::ranges::any_of(part->calls, answers);
  float most_slowness = slowest_relief(part);
  for (NodeId node : holders_of(part)) {
    auto goes_there = [&](uint32_t call) { return calls_.at(call).node == node; };
    if (std::ranges::contains(part->tried, node) || std::ranges::any_of(part->calls, goes_there)) continue;
    const Worker& holder = worker(node);
    if (holder.disk_slowness.value_or(1) > most_slowness) continue;
    const std::tuple cost(holder.stalled, holder.slow(), holder.warming, by_rank ? 0 : holder.rows);
    if (!best || cost < least) std::tie(best, least) = std::tuple(Choice{node, most_slowness}, cost);
    if (!is_attended && holder.slow() && !holder.stalled) most_slowness = 1;
  }
  // A slow node is no help to one that at least answers, and a cold read would slow it further.
  if (best && worker(best->node).slow() && is_attended) return std::nullopt;
  if (!part->calls.empty()) return best;
  // Any node can read any segment, and this one will look up afresh where it lies.
  return best.value_or(Choice{peers_.self()});
}

float Scatter::slowest_relief(Part part) {
  float most = kAnySlowness;
  for (const uint32_t id : part->calls) {
    const Call& call = calls_.at(id);
    if (!worker(call.node).stalled) most = std::min(most, call.known.slowest_relief(patience()));
  }
  return most;
}

// A first call teaches the record of health nothing, since that pings every node that keeps a call waiting.
// The review asks about the few that stand out.
void Scatter::send_formed() {
  const bool is_first_round = unsent_ == 0;
  if (is_first_round) {
    first_round_ = next_call_;
    for (const Call& call : calls_ | std::views::values) first_rows_ += call.rows;
  }
  settle_size();
  std::vector<uint32_t> ids(std::from_range, std::views::iota(unsent_, next_call_));
  unsent_ = next_call_;
  const size_t repeats = std::ranges::count_if(ids, [this](uint32_t id) { return calls_.at(id).repeats; });
  context_.allowance.note_calls(ids.size() - repeats, repeats);
  context_.counts.repeated += repeats;
  if (is_first_round && ids.size() > context_.most_direct) return send_by_branches(std::move(ids));
  for (const uint32_t id : ids) {
    Bytes request = own_part_of_request(id);
    const Call& call = calls_.at(id);
    Transport& transport = call.repeats ? peers_ : peers_.unjudged();
    transport.call_after(common_, call.node, kSliceMethod, std::move(request), kCallTimeout,
                         call.cancel.get_token(), [inbox = inbox_, id, sent = call.sent](Reply reply) {
                           inbox->put(id, std::move(reply), Clock::now() - sent);
                         });
  }
}

// It goes by the median node, so a burst or a slow disk on a few makes no search dear.
void Scatter::settle_size() {
  std::vector<Duration> sizes;
  for (const Worker& its : workers_ | std::views::values) {
    if (its.called) sizes.push_back(its.size.value_or(forecast_));
  }
  if (sizes.empty()) return;
  const auto middle = sizes.begin() + (std::ssize(sizes) - 1) / 2;
  std::ranges::nth_element(sizes, middle);
  size_ = *middle;
}

// Each of a user's dear searches comes as much later as those before it would take, so users take turns.
Rank Scatter::rank_at(NodeId node) {
  const Worker& its = worker(node);
  const Duration had = its.work / std::max((*roster_)[node].cores, 1U);
  const Duration size = ranked_size(std::max(size_, had), had);
  note_lane(size);
  if (is_dear() && !own_ahead_) own_ahead_ = context_.join_line(query_.user);
  return {size, started_, first_rank_.place + static_cast<int64_t>(own_ahead_.value_or(0)) * size};
}

Bytes Scatter::own_part_of_request(uint32_t id) {
  Call& call = calls_.at(id);
  Worker& callee = worker(call.node);
  callee.forming = {};
  callee.called = true;
  call.sent = Clock::now();
  SliceCall request{
      .query = {.level = query_.level},
      .id = first_id_ + id,
      .rank = rank_at(call.node),
      .share = id < first_round_ ? 1.0F * call.rows * first_round_ / first_rows_ : 0,
      .may_decline = !callee.warming,
      .may_leave_out = true,
      .byte_budget = std::max({2 * call.expected_bytes, window_bytes_ / first_round_, kLeastCallBytes}),
      .most_slowness = call.most_slowness,
      .work_before = callee.work,
      .stretch = stretch_};
  for (const Part part : call.parts) request.slices.append_range(part->slices());
  if (query_.request_for) request.query.request = query_.request_for(request.slices);
  return encode(request);
}

// This node's own branch goes last, since the work on its own slices would hold up the sending of the others.
void Scatter::send_by_branches(std::vector<uint32_t> ids) {
  const SharedBytes common = Branches::share(*common_);
  const Grid grid(peers_.self(), roster_->nodes.size());
  auto turn = [&](uint32_t id) {
    return grid.branch_of(calls_.at(id).node) - grid.branch_of(peers_.self()) - 1;
  };
  std::ranges::sort(ids, {}, turn);
  auto together = [&](uint32_t a, uint32_t b) { return turn(a) == turn(b); };
  for (const auto& [number, some] : ids | std::views::chunk_by(together) | std::views::enumerate) {
    Branch& branch = branches_[number] = {.calls = {std::from_range, some}, .open = some.size()};
    std::vector<Branches::Leaf> leaves;
    for (const uint32_t id : some) {
      calls_.at(id).branch = number;
      leaves.emplace_back(calls_.at(id).node, own_part_of_request(id));
    }
    branch.head = std::ranges::min_element(leaves, {}, [&](const Branches::Leaf& leaf) {
                    return std::tuple(worker(leaf.node).stalled, worker(leaf.node).slow(),
                                      grid.rank_as_head(leaf.node));
                  })->node;
    context_.branches.call(branch.head, common, std::move(leaves), kCallTimeout, branch.cancel.get_token(),
                           [inbox = inbox_, number = number, calls = branch.calls](auto news) {
                             if (news) {
                               for (Branches::Answer& answer : *news)
                                 inbox->put(calls.at(answer.leaf), std::move(answer.reply), answer.took);
                             }
                             std::lock_guard lock(inbox->mutex);
                             inbox->branches.emplace_back(number, news.has_value());
                             inbox->urgent |= !news;
                             if (!news) inbox->arrived.notify_one();
                           });
  }
}

void Scatter::Inbox::put(uint32_t call, Reply reply, Duration took) {
  std::expected<SliceReply, Error> decoded;
  try {
    if (!reply) throw Error(reply.error());
    decoded = decode_reply(*reply, schema);
  } catch (const Error& error) {
    decoded = std::unexpected(Error(error.fault(), error.what()));
  }
  const bool is_urgent = !decoded || reply->size() >= kLeastCallBytes || !is_finished(*decoded);
  std::unique_lock lock(mutex);
  replies.emplace_back(call, std::move(decoded), took);
  urgent |= is_urgent;
  if (!is_due()) return;
  lock.unlock();
  arrived.notify_one();
}

// Waking for each of hundreds of small replies would cost more than taking them in, and send the client many
// small batches. Any reply may make room for a part that is not sent yet, or end a race.
size_t Scatter::replies_to_await() {
  return waiting_.empty() && !has_hedged_ ? std::max<size_t>(calls_.size(), 1) : 1;
}

void Scatter::receive(Clock::time_point until) {
  std::unique_lock lock(inbox_->mutex);
  inbox_->enough = replies_to_await();
  if (until > Clock::now()) inbox_->arrived.wait_until(lock, until, [this] { return inbox_->is_due(); });
  inbox_->urgent = false;
  auto replies = std::exchange(inbox_->replies, {});
  const auto words = std::exchange(inbox_->words, {});
  const auto branches = std::exchange(inbox_->branches, {});
  lock.unlock();
  judge(replies, words);
  for (auto& [id, reply, took] : replies) {
    if (!calls_.contains(id)) continue;  // Withdrawn.
    if (reply) {
      accept(id, *std::move(reply));
      continue;
    }
    if (reply.error().fault() == Fault::kRetry) note_no_answer(calls_.at(id).node);
    give_up(id, reply.error());
  }
  for (const auto& [number, heard] : branches) {
    if (!branches_.contains(number)) continue;
    branches_.at(number).heard = true;
    if (heard) continue;
    note_no_answer(branches_.at(number).head);
    bypass(number);
  }
}

Cost Scatter::cost() const {
  Cost cost;
  for (const auto& [node, its] : workers_) {
    cost.cpu_seconds += its.work / 1.0s;
    cost.waited_for(node, (its.took + its.overtaken) / 1.0s);
  }
  return cost;
}

// Later searches go round it until it answers a ping.
void Scatter::note_no_answer(NodeId node) {
  if (node == peers_.self()) return;
  peers_.health().call_started(node);
  peers_.health().call_ended(node, {}, /*answered=*/false, /*cancelled=*/false);
}

// A reply has one tally for all its parts, so it counts whole, and every other call for one of them not at
// all.
void Scatter::accept(uint32_t id, SliceReply reply) {
  worker(calls_.at(id).node).warming |= reply.declined;
  const bool worked = reply.left_out > 0 || std::ranges::any_of(reply.spans, [](const Span& span) {
                        return span.rows.has_value();
                      });
  if (worked || reply.busy) last_work_ = Clock::now();
  // A node that has done nothing must not end the work of another.
  if (!worked && std::ranges::any_of(calls_.at(id).parts, [](Part part) { return part->calls.size() > 1; }))
    return withdraw(id);
  const Call call = end_call(id);
  for (const Part part : call.parts) {
    while (!part->calls.empty()) {
      const Call& loser = calls_.at(part->calls.back());
      worker(loser.node).overtaken += Clock::now() - loser.sent;
      withdraw(part->calls.back());
    }
  }
  for (const Part part : call.parts) waiting_.erase(part->slice.from);
  const size_t spans = reply.spans.size() + reply.left_out;
  work_done_ += reply.work;
  const uint64_t rows_before = ledger_.rows_done();
  const double seconds = reply.work / 1.0s / std::max((*roster_)[call.node].cores, 1U);
  const std::vector<Part> left = ledger_.settle(call.parts, std::move(reply));
  const uint64_t rows = ledger_.rows_done() - rows_before;
  worker(call.node).rows_done += rows;
  worker(call.node).has_more = !left.empty();
  slices_done_ += spans - left.size();
  for (const Part part : left) wait_again(part);
  if (worked && !left.empty() && Clock::now() - call.sent > kSliceWorkTime) share_out(left, seconds / rows);
  if (calls_.empty() && waiting_.empty()) compare_nodes();
}

// No deal can foresee where a long search's work lies. So holders that have finished take what a node has
// left, from the end, as far as they would be done sooner even if they had to read it all.
void Scatter::share_out(std::span<const Part> left, double seconds_for_row) {
  const double price = patience() / 1.0s;
  double kept = 0;
  for (const Part part : left) kept += seconds_for_row * rows_of(part->slice);
  std::map<NodeId, double> taken;
  for (Part part : left | std::views::reverse) {
    std::optional<NodeId> helper;
    for (const NodeId node : holders_of(part)) {
      const Worker& its = worker(node);
      const bool is_idle = taken.contains(node) || (its.rows == 0 && !its.has_more);
      if (!is_idle || its.stalled || its.slow() || its.warming || its.disk_slowness > 1) continue;
      if (const double so_far = taken[node]; !helper || so_far < taken[*helper]) helper = node;
    }
    if (!helper) continue;
    const double even = (kept - taken[*helper] - price) / 2;
    if (even < price) continue;
    const uint64_t rows = rows_of(part->slice);
    const auto moved = static_cast<uint64_t>(std::min<double>(even / seconds_for_row, rows));
    if (moved == 0) continue;
    if (moved < rows) wait_again(part = ledger_.split(part, rows - moved));
    kept -= seconds_for_row * moved;
    taken[*helper] += price + seconds_for_row * moved;
    worker(*helper).has_more = true;
    deal_again(part, *helper);
  }
}

// With the rest of its hand.
void Scatter::deal_again(Part part, NodeId node) {
  const uint64_t row = part->slice.from.prompt;
  auto hand = hand_of(part);
  if (hand == hands_.end()) return;
  if (hand->slice.from.prompt < row) {
    Hand before = *hand;
    before.slice.end = row;
    before.weight *= 1.0 * rows_of(before.slice) / rows_of(hand->slice);
    hand->slice.from = {row, 0};
    hand->weight -= before.weight;
    hand = std::next(hands_.insert(hand, before));
  }
  hand->node = node;
}

void Scatter::give_up(uint32_t id, const Error& error) {
  if (error.fault() != Fault::kRetry && error.fault() != Fault::kMissing) throw error;
  Call call = end_call(id);
  requeue(call);
  std::set<uint32_t> lost_runs;
  for (const Part part : call.parts) {
    part->tried.push_back(call.node);
    if (!part->calls.empty()) continue;
    auto tried = [&](NodeId holder) { return std::ranges::contains(part->tried, holder); };
    if (call.node == peers_.self() && std::ranges::all_of(holders_of(part), tried)) {
      lost_runs.insert(run_of(part));
    }
  }
  if (!lost_runs.empty()) refuse(lost_runs, error.what());
}

void Scatter::refuse(const std::set<uint32_t>& runs, std::string_view why) {
  fail(Fault::kRetry, "data needed to search run(s) {:n} is out of reach: {}", runs, why);
}

const Timeline::Segment& Scatter::segment_of(Part part) const {
  return timeline_->segments[timeline_->segment_of(part->slice.from.prompt)];
}

Scatter::Call Scatter::end_call(uint32_t id) {
  Call call = std::move(calls_.extract(id).mapped());
  worker(call.node).rows -= call.rows;
  expected_bytes_ -= call.expected_bytes;
  for (const Part part : call.parts) part->calls.erase(std::ranges::find(part->calls, id));
  if (call.branch && --branches_.at(*call.branch).open == 0)
    branches_.extract(*call.branch).mapped().cancel.request_stop();
  return call;
}

// A call that has been hedged may never be answered.
bool Scatter::wants_call(Part part) const {
  return std::ranges::all_of(part->calls, [this](uint32_t call) { return calls_.at(call).hedged; });
}

void Scatter::withdraw(uint32_t id) {
  Call call = end_call(id);
  call.cancel.request_stop();
  requeue(call);
}

// The calls of the branch go out again, each straight to its node.
void Scatter::bypass(uint32_t branch) {
  ++context_.counts.bypassed;
  for (const uint32_t id : std::vector(branches_.at(branch).calls)) {
    if (calls_.contains(id)) withdraw(id);
  }
}

// Each slice has its own other holders.
void Scatter::requeue(Call& call) {
  if (!call.parts.front()->bundle.empty()) call.parts = ledger_.unbundle(call.parts.front());
  for (const Part part : call.parts) {
    if (!wants_call(part)) continue;
    part->again = true;
    wait_again(part);
  }
}

}  // namespace corrow
