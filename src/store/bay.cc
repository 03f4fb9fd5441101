#include "store/bay.h"

#include <spdlog/spdlog.h>

#include "base/threads.h"

namespace corrow {
namespace {

// A disk is silent after this part of the timeout.
constexpr int kSilencesInTimeout = 6;

}  // namespace

Bay::Bay(Shared& shared, std::string folder, bool trusted)
    : shared_(shared),
      folder_(std::move(folder)),
      trusted_(trusted),
      thread_(run_periodically("disk", shared.period, [this](const std::stop_token&) { look(); })) {}

Bay::~Bay() { close(); }

bool Bay::close() {
  std::lock_guard lock(mutex_);
  closed_ = true;
  if (last_mount_) last_mount_->end();
  condition_.mount = nullptr;
  return !looking_ && (!last_mount_ || last_mount_->is_idle());
}

// An empty folder that is no mount point is most likely one whose disk failed to mount. Null if so.
std::shared_ptr<Mount> Bay::find_disk() {
  FileSystem& files = shared_.files;
  const std::string objects = folder_ + "/objects";
  if (!files.locate(objects)) {
    const auto own = files.locate(folder_);
    const auto parent = files.locate(folder_ + "/..");
    if (!trusted_ && (!own || !parent || own->device == parent->device)) return nullptr;
    files.make_directory(objects);
  }
  trusted_ = false;
  const auto place = files.locate(objects);
  if (!place) return nullptr;
  auto mount =
      std::make_shared<Mount>(files, objects, *place, shared_.owner, shared_.isolated, shared_.on_resize);
  mount->begin();
  shared_.welcome(mount);
  return mount;
}

void Bay::look() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Mount> mount = condition_.mount;
  // A write or a removal that hangs could still land on a disk that had been taken back.
  if (closed_ || (!mount && last_mount_ && !last_mount_->is_idle())) return;
  looking_ = true;
  lock.unlock();
  try {
    if (mount) mount->check();
    std::shared_ptr<Mount> found = mount ? nullptr : find_disk();
    lock.lock();
    if (found) {
      if (has_looked_) spdlog::info("the disk of {} is in service", folder_);
      condition_ = {DiskState::kUp, "", last_mount_ = std::move(found)};
    } else if (!mount) {
      set_out(DiskState::kAbsent, "no disk is mounted there");
    }
  } catch (...) {
    const Error error = current_error();
    lock.lock();
    if (!mount || !mount->ended())
      set_out(error.fault() == Fault::kInput ? DiskState::kForeign : DiskState::kFailed, error.what());
  }
  looking_ = false;
  has_looked_ = true;
  ticks_in_look_ = 0;
  looked_.notify_all();
}

// The first cause of a state is the one that is kept.
void Bay::set_out(DiskState state, std::string trouble) {
  if (condition_.mount) condition_.mount->end();
  if (condition_.state == state && !condition_.trouble.empty()) return;
  spdlog::error("the disk of {} is out of service: {}", folder_, trouble);
  condition_ = {state, std::move(trouble)};
}

void Bay::tick() {
  std::lock_guard lock(mutex_);
  if (looking_ && ++ticks_in_look_ * shared_.period > shared_.timeout)
    set_out(DiskState::kFailed, "it hangs");
}

Bay::Condition Bay::condition() const {
  std::lock_guard lock(mutex_);
  Condition now = condition_;
  if (!now.mount) return now;
  if (ticks_in_look_ * shared_.period > shared_.timeout / kSilencesInTimeout)
    return {DiskState::kSilent, "it is slow to answer, and may hang", now.mount};
  if (auto trouble = now.mount->store().trouble()) return {DiskState::kUnwritable, *trouble, now.mount};
  return now;
}

void Bay::await(Clock::time_point deadline) const {
  std::unique_lock lock(mutex_);
  looked_.wait_until(lock, deadline, [this] { return has_looked_; });
}

}  // namespace corrow
