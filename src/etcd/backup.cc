#include "etcd/backup.h"

#include <future>

#include "base/error.h"
#include "etcd/comparison.h"
#include "etcd/names.h"

namespace corrow::etcd {
namespace {

constexpr size_t kPieceBytes = 1 << 20;
constexpr Duration kBackupTimeout = 10min;
constexpr Duration kListTimeout = 2s;

class Backup : public Download {
 public:
  Backup(Client& client, Link& member, api::ResponseHeader origin)
      : client_(client),
        member_(member),
        origin_(std::move(origin)),
        stream_(member.maintenance.Snapshot(&context_, {})) {}
  ~Backup() override { context_.TryCancel(); }

  std::optional<Batch> next() override {
    if (done_) return std::nullopt;
    auto piece = std::make_shared<Bytes>();
    for (api::SnapshotResponse response; piece->size() < kPieceBytes && !check_.valid();) {
      if (stream_->Read(&response)) {
        *piece += response.blob();
        bytes_ += std::ssize(response.blob());
      } else {
        expect_ok(stream_->Finish());
        check_ = std::async(std::launch::async, &Backup::require_sound, this);
      }
    }
    done_ = check_.valid() && check_.wait_for(kHeartbeat) == std::future_status::ready;
    if (done_) check_.get();
    return Batch{.table = {.rows = 1},
                 .raw = RawColumn{.records = {*piece}, .owner = piece},
                 .note = {{"revision", origin_.revision()}, {"done", done_}}};
  }

 private:
  // Afterwards, so that it covers whatever the member has read.
  void require_sound() {
    std::set<NodeId> voters;
    for (const Seat& seat : client_.read_seats(member_, kListTimeout)) {
      if (!seat.learner() && seat.node() != kUnknownNode) voters.insert(seat.node());
    }
    if (compare_databases(client_, voters, bytes_).sound.contains(origin_.member_id())) return;
    client_.blame(member_);
    fail(Fault::kRetry,
         "most voters have not confirmed the copy of the catalog on node {}, which may be damaged",
         member_.node);
  }

  Client& client_;
  Link& member_;
  const api::ResponseHeader origin_;
  Context context_{kBackupTimeout};
  std::unique_ptr<grpc::ClientReader<api::SnapshotResponse>> stream_;
  int64_t bytes_ = 0;
  bool done_ = false;
  std::future<void> check_;  // Last, since its thread uses the rest.
};

}  // namespace

std::unique_ptr<Download> download_backup(Client& client) {
  std::unique_ptr<Download> backup;
  client.call([&](Link& member, Context& context) {
    // A snapshot is one member's own state; after a linearizable read on it, that is current.
    backup = std::make_unique<Backup>(client, member, client.read_current(member, std::move(context)));
  });
  return backup;
}

}  // namespace corrow::etcd
