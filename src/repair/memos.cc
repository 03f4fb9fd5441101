#include "repair/memos.h"

#include <spdlog/spdlog.h>

#include "base/address.h"
#include "base/plain.h"
#include "membership/calls.h"

namespace corrow::cluster {
namespace {

// The request is a Memo. The reply says that it is synced, or a later one.
constexpr std::string_view kKeepMethod = "storage.keep_memo";
constexpr Duration kKeepTimeout = 500ms;
constexpr size_t kKeepers = 7;
constexpr size_t kEnoughKeepers = 4;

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

bool is_later(const Memo& memo, const Memo& than) {
  return std::pair(memo.epoch(), memo.revision()) > std::pair(than.epoch(), than.revision());
}

Memos::Memos(Context context, FileSystem& files)
    : context_(context), files_(files), kept_(read_memo(files, path_)) {}

void Memos::serve() {
  context_.peers.serve(std::string(kKeepMethod), [this](const Bytes& request, const std::stop_token&) {
    try {
      keep(request);
    } catch (const Error& error) {
      throw Error(Fault::kMissing, error.what());  // kRetry would mark this node as stalled.
    }
    return Bytes();
  });
}

Memo Memos::kept() const {
  std::lock_guard lock(mutex_);
  return kept_;
}

std::vector<Memo> Memos::on_all_disks() const {
  std::vector memos{kept()};
  for (const Disks::Report& disk : context_.store.report()) {
    if (disk.device && disk.folder != context_.options.directory)
      memos.push_back(read_memo(files_, disk.folder + "/memo"));
  }
  return memos;
}

// Each is a new file, so no failed sync is tried again.
void Memos::keep(const Bytes& bytes) {
  Memo memo;
  check(memo.ParseFromString(bytes), "a memo can be parsed");
  const std::unique_lock writing(writing_, std::chrono::system_clock::now() + kKeepTimeout);
  if (!writing) fail(Fault::kRetry, "the disk is still busy with an earlier memo");
  if (!is_later(memo, kept())) return;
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

// The lowest ids, since even an old list of nodes has those.
std::map<NodeId, uint64_t> Memos::keepers() const {
  std::map<NodeId, uint64_t> nodes;
  const auto roster = context_.map.roster();
  for (const auto& [node, state] : roster->nodes) {
    if (state.up && !state.unwritable) nodes[node] = state.incarnation;
  }
  return {std::from_range, nodes | std::views::take(kKeepers)};
}

bool Memos::spread(const Memo& memo) const {
  const auto nodes = keepers();
  const Bytes request = memo.SerializeAsString();
  Calls calls(context_.peers);
  for (const NodeId node : nodes | std::views::keys)
    calls.start(node, node, kKeepMethod, request, kKeepTimeout);
  const size_t enough = std::min(kEnoughKeepers, nodes.size());
  size_t synced = 0;
  for (size_t answered = 0; answered < nodes.size() && synced < enough;) {
    for (const Calls::Answer& answer : calls.wait(kKeepTimeout)) {
      ++answered;
      synced += answer.reply.has_value();
      if (!answer.reply) spdlog::debug("node {} keeps no memo: {}", answer.tag, answer.reply.error().what());
    }
  }
  return synced >= enough;
}

}  // namespace corrow::cluster
