#include "volumes/gather.h"

#include <algorithm>
#include <bit>

#include "base/plain.h"
#include "store/erasure.h"

namespace corrow::cluster {
namespace {

constexpr Duration kCallTimeout = 4s;
// For a call that waits for a busy disk all the while.
constexpr Duration kQueuedCallTimeout = 60s;
// A call that has waited this long is worth a question about the holder's disks, late or not.
constexpr Duration kWorthAsking = 50ms;
// A holder can't vouch for a call that is on its way there or back, or passes from one disk to the next.
constexpr Duration kLongestUnvouched = 500ms;
constexpr Duration kTick = 2ms;
constexpr size_t kBulkBytes = 4 << 20;
// A node that is short of processor time seems stalled for moments, and rebuilding reads k times the bytes.
constexpr Duration kSilenceWorthRebuilding = 100ms;
constexpr Duration kLagWorthRebuilding = 500ms;
constexpr Duration kLongestSilence = 1s;
constexpr Duration kSilenceWorthGivingUp = 500ms;
// If more of a bulk read's holders seem slow, the cluster or this node's link is overloaded, and asking
// others would multiply the load.
constexpr size_t kMostPassedOver = 3;
constexpr Duration kLongestInOverload = 16s;
// Nobody awaits one step of a repair, and a step that is read twice only delays the others.
constexpr Duration kRepairPatience = 2s;
// A node that is short of processor time must not turn to the network for what its own sound disk has.
constexpr Duration kOwnDiskPatience = 1s;
constexpr uint64_t kOddMixer = 0x9e3779b97f4a7c15;

uint32_t bit(int slot) { return uint32_t{1} << slot; }

size_t bytes_in(std::span<const Want> wants) {
  size_t bytes = 0;
  for (const Want& want : wants) bytes += want.out.size();
  return bytes;
}

bool is_repair(std::span<const Want> wants) {
  return !wants.empty() && wants.front().range.purpose == Range::kRepair;
}

// Where calls queue for long, so would the seven that a rebuild makes.
Duration least_silence(const Health& health, std::span<const Want> wants, Work work) {
  if (is_repair(wants)) return kRepairPatience;
  if (work != Work::kBulkRead || wants.empty() || wants.front().volume->data_fragments() == 1) return {};
  const Duration usual = health.usual(work, bytes_in(wants) / wants.front().volume->slots_size());
  return std::clamp(usual, kSilenceWorthRebuilding, kLongestSilence);
}

}  // namespace

Gather::Gather(ReadState& state, std::span<Want> wants, const ReadManner& manner)
    : state_(state),
      wants_(wants),
      manner_(manner),
      health_(state.context.peers.health()),
      work_(manner.bulk || bytes_in(wants) >= kBulkBytes ? Work::kBulkRead : Work::kRead),
      budget_(work_ == Work::kBulkRead ? state.bulk_reads : state.small_reads),
      least_silence_(least_silence(health_, wants, work_)),
      roster_(state.context.map.roster()),
      progress_(wants.size()) {}

Gather::Result Gather::run() {
  for (size_t want = 0; want < wants_.size(); ++want) {
    unfilled_ += wants_[want].outcome == kUnreadable;
    plan(want);
  }
  while (unfilled_ > 0) {
    send();
    if (is_cut_off()) return Result::kCutOff;
    if (!local_.empty()) {
      read_locally();
      continue;
    }
    if (under_way_ == 0) break;
    std::vector<Calls::Answer> answers = calls_->wait(kTick);
    standings_.clear();
    for (Calls::Answer& answer : answers) receive(std::move(answer));
    // Only when nothing has arrived, or the time taken here would count against the holders.
    if (answers.empty()) hedge();
  }
  for (const Call& call : sent_)
    if (call.under_way) manner_.waited(call.node, Clock::now() - call.sent);
  return unfilled_ == 0 ? Result::kFilled : Result::kLacking;
}

// Only for reads that someone awaits, and can ask of another node. Bulk reads fill a link, and so delay
// pings.
bool Gather::is_cut_off() const {
  return work_ == Work::kRead && wants_.front().range.purpose == Range::kRecord && under_way_ > 0 &&
         local_.empty() && std::ranges::all_of(sent_, [this](const Call& call) {
           return !call.under_way ||
                  (call.hedged && health_.standing(call.node, work_, kSilenceWorthGivingUp).silent);
         });
}

bool Gather::is_direct(const Ask& ask) const {
  const Want& want = wants_[ask.want];
  return fragment_in_slot(*want.volume, ask.slot) == want.range.id.index;
}

Range Gather::range_for(const Ask& ask) const {
  Range range = wants_[ask.want].range;
  if (!is_direct(ask)) {
    range.id.index = ask.slot;
    if (range.purpose == Range::kRecord) range.purpose = ask.unchecked ? Range::kShare : Range::kRebuild;
  }
  return range;
}

// It is then called as any other node's is, so that a late read is hedged.
bool Gather::own_disk_lags(const Want& want) {
  const auto [known, fresh] = lagging_.try_emplace(want.range.id.volume);
  if (fresh) {
    const Disks::Store store = state_.context.store.find(want.range.id.volume);
    known->second = store && store->lags();
  }
  return known->second;
}

Gather::Prospect Gather::prospect(const Ask& ask) {
  const Want& want = wants_[ask.want];
  const Slot& slot = want.volume->slots(ask.slot);
  if (contains(slot.missing(), want.range.id.object)) return Prospect::kUnlikely;
  if (slot.node() == state_.context.self && !own_disk_lags(want)) return Prospect::kLocal;
  if (!(*roster_)[slot.node()].up) return Prospect::kUnlikely;
  auto [known, fresh] = standings_.try_emplace(slot.node());
  if (fresh) known->second = health_.standing(slot.node(), work_, least_silence_);
  if (known->second.silent) return Prospect::kSilent;
  // Going round a holder of copies is free, and going round a coded one is not.
  const bool coded = want.volume->data_fragments() > 1 && is_direct(ask);
  return known->second.lag > (coded ? kLagWorthRebuilding : 0s) ? Prospect::kSlow : Prospect::kSound;
}

// Among equals the order depends on the object alone, so that just one holder caches its pages. For a
// segment that is the first, which searches it.
std::vector<std::pair<Gather::Prospect, Gather::Ask>> Gather::untried(size_t want) {
  const FragmentId& id = wants_[want].range.id;
  const int slots = wants_[want].volume->slots_size();
  const uint64_t first = tier_of(id.volume) == kIndex ? 0 : (id.volume + id.object) * kOddMixer >> 32;
  std::vector<std::pair<Prospect, Ask>> sources;
  for (int i = 0; i < slots; ++i) {
    const Ask ask{want, static_cast<int>((first + i) % slots)};
    if (!(progress_[want].asked & bit(ask.slot))) sources.emplace_back(prospect(ask), ask);
  }
  std::ranges::stable_sort(sources, {}, [](const auto& source) { return source.first; });
  return sources;
}

size_t Gather::backlog_of(const Ask& ask) {
  const NodeId node = wants_[ask.want].volume->slots(ask.slot).node();
  const auto unsent = unsent_.find(node);
  return state_.backlog.of(node) + (unsent == unsent_.end() ? 0 : unsent->second.size()) +
         (node == state_.context.self ? local_.size() : 0);
}

bool Gather::may_pass_over(const Ask& ask) const {
  const Volume& volume = *wants_[ask.want].volume;
  const NodeId holder = volume.slots(ask.slot).node();
  return work_ != Work::kBulkRead || !is_direct(ask) || passed_over_.size() < kMostPassedOver ||
         passed_over_.contains(holder) || health_.standing(holder, work_, kCallTimeout).silent ||
         is_in_silent_rack(holder) || is_left_behind(holder);
}

// Load makes holders late by degrees. Here all have either answered long ago, or answer not even a ping.
bool Gather::is_left_behind(NodeId holder) const {
  if (!slowest_answer_) return false;
  const Duration silence = std::max(least_silence_, Health::late_after(work_, *slowest_answer_));
  const auto is_silent = [&](NodeId node) { return health_.standing(node, work_, silence).silent; };
  return is_silent(holder) && std::ranges::all_of(sent_, [&](const Call& call) {
           return !call.under_way || is_silent(call.node);
         });
}

// That is one fault, whatever its size. Load does not keep to a rack.
bool Gather::is_in_silent_rack(NodeId holder) const {
  const std::string& rack = (*roster_)[holder].rack;
  const auto is_silent_there = [&](NodeId node) {
    return (*roster_)[node].rack == rack && health_.standing(node, work_, least_silence_).silent;
  };
  return !rack.empty() && is_silent_there(holder) &&
         2 * static_cast<size_t>(std::ranges::count_if(passed_over_, is_silent_there)) > passed_over_.size();
}

// Asks for whatever more the want needs if no late call is ever answered.
void Gather::plan(size_t want) {
  if (wants_[want].outcome != kUnreadable) return;
  const Volume& volume = *wants_[want].volume;
  const Progress& progress = progress_[want];
  const Slots expected = progress.awaited & ~progress.late;
  const size_t in_hand = progress.shares.size() + std::popcount(expected);
  const bool direct_expected = volume.data_fragments() > 1 && expected & bit(wants_[want].range.id.index);
  if (direct_expected || in_hand >= volume.data_fragments()) return;

  auto sources = untried(want);
  const size_t needed = volume.data_fragments() - in_hand;
  const auto direct = std::ranges::find_if(sources, [&](const auto& at) { return is_direct(at.second); });
  if (direct != sources.end()) {
    const auto [prospect, ask] = *direct;
    sources.erase(direct);
    // Rebuilding reads k times the bytes, so it must get around a holder in trouble.
    if (sources.size() < needed || prospect <= std::max(Prospect::kSound, sources[needed - 1].first) ||
        (prospect != Prospect::kUnlikely && !may_pass_over(ask))) {
      return enqueue(ask);
    }
  }
  // A record's shares come from the least busy disks. A repair's must stay on the same ones, to be in
  // sequence.
  if (volume.data_fragments() > 1 && !is_repair(wants_)) {
    std::array<size_t, kMostFragments> backlogs{};
    for (const auto& [prospect, ask] : sources) backlogs[ask.slot] = backlog_of(ask);
    std::ranges::stable_sort(sources, {}, [&](const auto& source) {
      return std::pair(std::max(source.first, Prospect::kSound), backlogs[source.second.slot]);
    });
  }
  if (volume.data_fragments() > 1) {
    const NodeId holder = volume.slots(static_cast<int>(wants_[want].range.id.index)).node();
    if ((*roster_)[holder].up) passed_over_.insert(holder);
  }
  for (const auto& [prospect, ask] : sources | std::views::take(needed)) enqueue(ask);
}

// The slot may then be asked again.
void Gather::forget(size_t want, int slot) {
  progress_[want].asked &= ~bit(slot);
  progress_[want].late &= ~bit(slot);
}

void Gather::enqueue(Ask ask) {
  ask.unchecked =
      !is_direct(ask) && wants_[ask.want].range.purpose == Range::kRecord && !progress_[ask.want].doubted;
  progress_[ask.want].asked |= bit(ask.slot);
  progress_[ask.want].awaited |= bit(ask.slot);
  const NodeId node = source_of(wants_[ask.want].volume->slots(ask.slot), wants_[ask.want].range.id.object);
  // It may wait long for its turn at the disk, or be the first to meet a stall. This thread must keep watch.
  const bool waits =
      waits_for_disk(wants_[ask.want].range) && (work_ == Work::kBulkRead || !is_repair(wants_));
  (node == state_.context.self && !waits && !own_disk_lags(wants_[ask.want]) ? local_ : unsent_[node])
      .push_back(ask);
}

void Gather::send() {
  for (const auto& [node, asks] : std::exchange(unsent_, {})) {
    for (auto next = asks.begin(); next != asks.end();) {
      const auto now = Clock::now();
      Call call{.node = node, .sent = now, .in_hand = now, .excused_until = now};
      std::vector<Range> ranges;
      do {
        call.asks.push_back(*next);
        ranges.push_back(range_for(*next++));
        call.bytes += ranges.back().length + sizeof(Range);
      } while (next != asks.end() && call.bytes + wants_[next->want].range.length <= kCallBytes);
      call.usual = health_.usual(work_, call.bytes);
      if (is_repair(wants_)) {
        call.patience = kRepairPatience;
      } else if (node == state_.context.self && work_ == Work::kRead &&
                 !own_disk_lags(wants_[call.asks.front().want])) {
        call.patience = kOwnDiskPatience;
      }
      if (waits_for_disk(ranges.front())) {
        call.in_backlog = state_.backlog.add(node, ranges.size());
        call.name = checksum(bytes_of(std::span(ranges)));
      }
      if (!calls_) calls_.emplace(state_.context.peers);
      calls_->start(sent_.size(), node, work_ == Work::kBulkRead ? kBulkReadMethod : kReadMethod,
                    Bytes(bytes_of(std::span(ranges))),
                    waits_for_disk(ranges.front()) ? kQueuedCallTimeout : kCallTimeout);
      sent_.push_back(std::move(call));
      ++under_way_;
    }
  }
}

void Gather::read_locally() {
  std::vector<Ask> asks = std::exchange(local_, {});
  std::erase_if(asks, [this](const Ask& ask) { return wants_[ask.want].outcome != kUnreadable; });
  std::vector<Range> ranges;
  std::vector<std::span<char>> out;
  std::vector<Owner> shares;
  for (const Ask& ask : asks) {
    const Want& want = wants_[ask.want];
    const auto share = is_direct(ask) ? nullptr : std::make_shared<Bytes>(want.out.size(), '\0');
    ranges.push_back(range_for(ask));
    out.push_back(share ? *share : want.out);
    shares.push_back(share);
  }
  const std::vector<Outcome> outcomes = state_.holder.read(ranges, out, work_);
  for (size_t i = 0; i < asks.size(); ++i) settle(asks[i], outcomes[i], bytes_of(out[i]), shares[i]);
}

void Gather::receive(Calls::Answer answer) {
  Call& call = sent_[answer.tag];
  if (call.under_way) conclude(call, std::move(answer.reply), answer.arrived);
}

void Gather::conclude(Call& call, Reply answer, Clock::time_point arrived) {
  manner_.waited(call.node, arrived - call.sent);
  call.under_way = false;
  call.in_backlog.reset();
  --under_way_;
  std::vector<Outcome> outcomes(call.asks.size(), kUnreadable);
  const std::span<char> room = room_in(std::span(outcomes));
  const size_t payload = call.bytes - call.asks.size() * sizeof(Range);
  Owner reply;
  std::string_view bytes;
  if (answer && answer->size() == payload + room.size()) {
    reply = std::make_shared<const Bytes>(*std::move(answer));
    bytes = *reply;
    bytes.copy(room.data(), room.size(), payload);
    budget_.earn(call.bytes);
    slowest_answer_ = std::max(slowest_answer_.value_or(0s), arrived - call.sent);
    health_.learn(work_, arrived - call.sent, call.bytes);
    health_.answered(call.node, work_, std::max(arrived - call.excused_until, Duration()), call.usual);
  }
  for (const auto& [ask, sent_outcome] : std::views::zip(call.asks, outcomes)) {
    const Range range = range_for(ask);
    const std::string_view piece = bytes.substr(0, range.length);
    bytes.remove_prefix(piece.size());
    const bool good =
        sent_outcome >= 0 && (range.purpose != Range::kRecord || checksum(piece) == range.checksum);
    settle(ask, good ? sent_outcome : kUnreadable, piece, reply);
  }
}

// If the holder's disks are merely busy, the others' most likely are too, and asking them would only add
// seeks. But a call that is lost, or stuck at another disk, is in no queue.
bool Gather::may_be_queued(Call& call) {
  if (!waits_for_disk(wants_[call.asks.front().want].range)) return false;
  const BusyNodes::Word word = state_.busy_nodes.word_on(call.node, call.name);
  if (word == BusyNodes::Word::kAwaited) return true;
  const auto now = Clock::now();
  if (word == BusyNodes::Word::kBusyWithIt) call.in_hand = now;
  if (word == BusyNodes::Word::kNotBusy || now - call.in_hand > kLongestUnvouched) return false;
  call.excused_until = now;
  manner_.queued();
  return true;
}

void Gather::hedge() {
  for (Call& call : sent_) {
    if (!call.under_way) continue;
    const Duration waited = Clock::now() - call.excused_until;
    const Duration limit = Health::late_after(work_, call.usual);
    const bool queued = waited >= std::min(limit, kWorthAsking) && may_be_queued(call);
    if (call.hedged && waited > kCallTimeout)
      conclude(call, std::unexpected(Error(Fault::kRetry, "no answer")), Clock::now());
    if (call.hedged) continue;
    if (waited < kLongestInOverload &&
        !std::ranges::all_of(call.asks, std::bind_front(&Gather::may_pass_over, this)))
      continue;
    // Another holder would have it queue as long again, so the longer it has queued, the more silence it
    // bears.
    const Duration silence =
        std::max(least_silence_, std::min((call.excused_until - call.sent) / 2, kLongestSilence));
    if (!health_.standing(call.node, work_, silence).silent) {
      if (queued || waited < std::max(limit, call.patience)) continue;
      size_t cost = 0;
      for (const Ask& ask : call.asks) {
        const Want& want = wants_[ask.want];
        cost += want.out.size() * (is_direct(ask) ? want.volume->data_fragments() : 1);
      }
      if (!budget_.grant(waited, limit, cost)) continue;
      health_.overdue(call.node, work_, waited);
    }
    call.hedged = true;
    state_.hedged_bytes += call.bytes;
    for (const Ask& ask : call.asks) {
      const Volume& volume = *wants_[ask.want].volume;
      if (volume.data_fragments() == 1) passed_over_.insert(volume.slots(ask.slot).node());
      progress_[ask.want].late |= bit(ask.slot);
      plan(ask.want);
    }
  }
}

void Gather::settle(const Ask& ask, Outcome outcome, std::string_view bytes, const Owner& owner) {
  Want& want = wants_[ask.want];
  Progress& progress = progress_[ask.want];
  progress.awaited &= ~bit(ask.slot);
  if (want.outcome != kUnreadable) return;
  if (outcome == kUnreadable) return plan(ask.want);
  if (is_direct(ask)) {
    if (bytes.data() != want.out.data()) bytes.copy(want.out.data(), bytes.size());
    want.outcome = outcome;
    --unfilled_;
  } else if (ask.unchecked && progress.doubted) {
    forget(ask.want, ask.slot);
    plan(ask.want);
  } else {
    progress.shares.push_back({ask.slot, bytes, owner, outcome});
    if (progress.shares.size() == want.volume->data_fragments()) rebuild(ask.want);
  }
}

void Gather::rebuild(size_t index) {
  Want& want = wants_[index];
  const auto shares = std::exchange(progress_[index].shares, {});
  std::vector<KnownFragment> known;
  for (const auto& share : shares) known.emplace_back(share.slot, share.bytes);
  derive_fragments(known, std::array{WantedFragment{want.range.id.index, want.out}});
  state_.rebuilt_bytes += want.out.size();
  if (want.range.purpose == Range::kRecord && checksum(bytes_of(want.out)) != want.range.checksum) {
    if (!std::exchange(progress_[index].doubted, true)) {
      for (const auto& share : shares) forget(index, share.slot);
    }
    return plan(index);
  }
  // Parity is as long as the longest data fragment, and any k fragments include one of the two.
  want.outcome = std::ranges::max(shares | std::views::transform(&Progress::Share::length));
  --unfilled_;
}

}  // namespace corrow::cluster
