#include "etcd/backup.h"

#include "base/error.h"

namespace corrow::etcd {
namespace {

constexpr size_t kPieceBytes = 1 << 20;
constexpr Duration kBackupTimeout = 10min;

class Backup : public Download {
 public:
  Backup(Link& member, int64_t revision)
      : revision_(revision), stream_(member.maintenance.Snapshot(&context_, {})) {}
  ~Backup() override { context_.TryCancel(); }

  std::optional<Batch> next() override {
    if (done_) return std::nullopt;
    auto piece = std::make_shared<Bytes>();
    for (api::SnapshotResponse response; piece->size() < kPieceBytes && !done_;) {
      done_ = !stream_->Read(&response);
      if (!done_) *piece += response.blob();
    }
    if (done_) expect_ok(stream_->Finish());
    return Batch{.table = {.rows = 1},
                 .raw = RawColumn{.records = {*piece}, .owner = piece},
                 .note = {{"revision", revision_}, {"done", done_}}};
  }

 private:
  const int64_t revision_;
  Context context_{kBackupTimeout};
  std::unique_ptr<grpc::ClientReader<api::SnapshotResponse>> stream_;
  bool done_ = false;
};

}  // namespace

std::unique_ptr<Download> download_backup(Client& client) {
  std::unique_ptr<Download> backup;
  client.call([&](Link& member, Context& context) {
    // A snapshot is one member's own state; after a linearizable read on it, that is current.
    backup = std::make_unique<Backup>(member, client.read_current(member, std::move(context)).revision());
  });
  return backup;
}

}  // namespace corrow::etcd
