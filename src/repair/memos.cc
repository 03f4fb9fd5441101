#include "repair/memos.h"

#include <spdlog/spdlog.h>

#include "base/address.h"
#include "base/plain.h"
#include "catalog/restore.h"
#include "membership/calls.h"
#include "repair/witness.h"

namespace corrow::cluster {
namespace {

// The request is a Memo. The reply says that it is synced, or a later one of its epoch.
constexpr std::string_view kKeepMethod = "storage.keep_memo";
// The same, for one with only removed users. From release 0.8.0 on.
constexpr std::string_view kKeepRemovalsMethod = "storage.keep_removals";
constexpr Duration kKeepTimeout = 500ms;
constexpr Duration kPatientTimeout = 5s;
constexpr size_t kKeepers = 7;
constexpr size_t kEnoughKeepers = 4;
constexpr size_t kFewestKeepers = 3;

// An unnamed one of this epoch may be a stranger's, whatever its revision.
bool makes_needless(const Memo& kept, const Memo& memo) {
  return !kept.cluster().empty() && kept.epoch() == memo.epoch() && kept.revision() >= memo.revision();
}

// Empty if there is none, or it is damaged.
Memo read_memo(FileSystem& files, const std::string& path) {
  Memo memo;
  try {
    std::array<uint32_t, 2> head{};  // Its length and checksum.
    const auto file = files.open(path);
    file->read(0, room_in(std::span<uint32_t>(head)));
    char last = 0;  // A damaged length must not be allocated.
    file->read(sizeof(head) + head[0] - 1, {&last, 1});
    Bytes bytes(head[0], '\0');
    file->read(sizeof(head), bytes);
    if (checksum(bytes) != head[1] || !memo.ParseFromString(bytes)) memo.Clear();
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
  }
  return memo;
}

}  // namespace

std::vector<Memo> each_epoch_of(Memo memo) {
  std::vector<Memo> all(std::from_range, memo.earlier());
  memo.clear_earlier();
  if (memo.revision() != 0) all.push_back(std::move(memo));
  return all;
}

Memo merged(const Memo& one, const Memo& other) {
  std::map<uint32_t, Memo, std::greater<>> last;
  for (const Memo* memo : {&one, &other}) {
    for (Memo& each : each_epoch_of(*memo)) {
      if (Memo& known = last[each.epoch()]; each.revision() > known.revision()) known = std::move(each);
    }
  }
  Memo all;
  for (Memo& each : last | std::views::values)
    (all.revision() == 0 ? all : *all.add_earlier()) = std::move(each);
  return all;
}

Memos::Memos(Context context, FileSystem& files) : context_(context), files_(files) {
  // One from before release 0.7.0 names no cluster. Only the fragments beside it show whose it is.
  for (const Disks::Report& disk : context_.store.report()) {
    if (!disk.is_new || !disk.came_empty) continue;
    if (const Memo memo = read(disk.folder); memo.revision() != 0 && memo.cluster().empty())
      files_.remove(disk.folder + "/memo");
  }
  kept_ = read(context_.options.directory);
}

Memo Memos::read(const std::string& folder) const {
  Memo memo = read_memo(files_, folder + "/memo");
  if (memo.cluster().empty() || memo.cluster() == context_.options.cluster_id) return memo;
  spdlog::warn("{}/memo is of the cluster {:.80?}, and is ignored", folder, memo.cluster());
  return {};
}

void Memos::serve() {
  for (const auto& [method, handle] :
       {std::pair(kKeepMethod, &Memos::keep), {kKeepRemovalsMethod, &Memos::keep_removals}}) {
    context_.peers.serve(std::string(method), [this, handle](const Bytes& request, const std::stop_token&) {
      try {
        (this->*handle)(request);
      } catch (const Error& error) {
        throw Error(Fault::kMissing, error.what());  // kRetry would mark this node as stalled.
      }
      return Bytes();
    });
  }
}

Memo Memos::kept() const {
  std::lock_guard lock(mutex_);
  return kept_;
}

std::vector<Memo> Memos::on_all_disks() const {
  std::vector memos{kept()};
  for (const Disks::Report& disk : context_.store.report()) {
    if (disk.device && disk.folder != context_.options.directory) memos.push_back(read(disk.folder));
  }
  return memos;
}

void Memos::keep(const Bytes& request) {
  Memo memo;
  check(memo.ParseFromString(request), "a memo can be parsed");
  if (makes_needless(kept(), memo)) return;
  const auto turn = take_turn();
  const Memo before = kept();
  if (makes_needless(before, memo)) return;
  if (!before.cluster().empty() || before.epoch() != memo.epoch()) {
    for (const Memo& each : each_epoch_of(before)) {
      // Those of other epochs may be all that shows a late write.
      const bool is_present = each.epoch() == epoch_of(context_.catalog.view());
      if (is_present || must_keep_files(context_)) memo = merged(memo, each);
    }
  }
  memo.set_cluster(context_.options.cluster_id);
  save(std::move(memo));
}

void Memos::keep_removals(const Bytes& request) {
  Memo removals;
  check(removals.ParseFromString(request), "a memo can be parsed");
  const auto turn = take_turn();
  Memo memo = kept();
  if (memo.revision() == 0) memo.set_cluster(context_.options.cluster_id);
  std::set<std::string> users(std::from_range, memo.removed_users());
  users.insert_range(removals.removed_users());
  memo.mutable_removed_users()->Assign(users.begin(), users.end());
  save(std::move(memo));
}

std::unique_lock<std::timed_mutex> Memos::take_turn() {
  std::unique_lock turn(writing_, std::chrono::system_clock::now() + kKeepTimeout);
  if (!turn) fail(Fault::kRetry, "the disk is still busy with an earlier memo");
  return turn;
}

// Each is a new file, so no failed sync is tried again.
void Memos::save(Memo memo) {
  const Bytes bytes = memo.SerializeAsString();
  const std::array head{static_cast<uint32_t>(bytes.size()), checksum(bytes)};
  const std::string draft = path_ + ".part";
  files_.remove(draft);
  const auto file = files_.open_to_write(draft);
  file->write(0, Bytes(bytes_of(std::span<const uint32_t>(head))) + bytes);
  file->sync();
  files_.rename(draft, path_);
  files_.open_directory(context_.options.directory)->sync();
  std::lock_guard lock(mutex_);
  kept_ = std::move(memo);
}

// One on each machine. The lowest ids, since even an old list of nodes has those.
std::map<NodeId, uint64_t> Memos::keepers() const {
  std::map<NodeId, uint64_t> nodes;
  const auto roster = context_.map.roster();
  for (const auto& [node, state] : roster->nodes) {
    if (state.up && !state.unwritable) nodes[node] = state.incarnation;
  }
  std::set<NodeId> machines;
  std::erase_if(nodes,
                [&](const auto& node) { return !machines.insert(roster->machines.of(node.first)).second; });
  return {std::from_range, nodes | std::views::take(kKeepers)};
}

size_t Memos::send(const Memo& memo, const std::map<NodeId, uint64_t>& nodes, size_t enough,
                   Duration timeout) const {
  const Bytes request = memo.SerializeAsString();
  Calls calls(context_.peers);
  for (const NodeId node : nodes | std::views::keys)
    calls.start(node, node, memo.revision() != 0 ? kKeepMethod : kKeepRemovalsMethod, request, timeout);
  size_t synced = 0;
  for (size_t answered = 0; answered < nodes.size() && synced < enough;) {
    for (const Calls::Answer& answer : calls.wait(timeout)) {
      ++answered;
      synced += answer.reply.has_value();
      if (!answer.reply) spdlog::debug("node {} keeps no memo: {}", answer.tag, answer.reply.error().what());
    }
  }
  return synced;
}

bool Memos::spread(const Memo& memo) const {
  const auto nodes = keepers();
  const size_t enough = std::clamp(nodes.size(), kFewestKeepers, kEnoughKeepers);
  return send(memo, nodes, enough, kKeepTimeout) >= enough;
}

void Memos::insist_on(const Memo& memo) const {
  if (!spread(memo) && send(memo, keepers(), kFewestKeepers, kPatientTimeout) < kFewestKeepers)
    fail(Fault::kRetry, "the change is made, but too few machines have noted it for a restore");
}

}  // namespace corrow::cluster
