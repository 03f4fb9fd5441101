#include "catalog/key_keeper.h"

#include "base/broadcast.h"
#include "base/threads.h"

namespace corrow {
namespace {

constexpr std::string_view kRefresh = "refresh_keys";
constexpr Duration kPeriod = 1s;

}  // namespace

KeyKeeper::KeyKeeper(KeyOptions options, NodeId self, Catalog& catalog, Transport& transport,
                     const Directory& directory)
    : options_(std::move(options)), catalog_(catalog), transport_(transport), directory_(directory) {
  if (options_.serial.empty()) return;
  bring_back_keys(catalog_, options_.stored);
  record_serial(catalog_, self, options_.serial);
  thread_ = run_periodically("keys", kPeriod, [this](const std::stop_token&) { keep(); });
}

void KeyKeeper::serve() {
  if (options_.serial.empty()) return;
  transport_.serve(std::string(kRefresh), [this](const Bytes&, const std::stop_token&) {
    catalog_.sync();
    keep();
    return Bytes();
  });
}

void KeyKeeper::spread() {
  if (!options_.serial.empty()) broadcast(transport_, directory_, kRefresh, {});
}

void KeyKeeper::keep() {
  const std::unique_lock turn(keeping_, std::chrono::system_clock::now() + kPeriod);
  if (!turn) fail(Fault::kMissing, "the disk is still busy with the list of keys");
  const proto::KeyBook book = key_book(catalog_.view());
  options_.keep(book);
}

}  // namespace corrow
