#include "store/bay.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace corrow {
namespace {

// A disk is silent after this part of the timeout.
constexpr int kSilencesInTimeout = 6;

void log_trouble(const std::string& folder, const std::string& trouble) {
  spdlog::error("the disk of {} is out of service: {}", folder, trouble);
}

}  // namespace

Bay::Bay(Shared& shared, std::string folder, bool trusted, bool listed)
    : shared_(shared),
      folder_(std::move(folder)),
      trusted_(trusted),
      listed_(listed),
      thread_(std::bind_front(&Bay::keep_looking, this)) {}

Bay::~Bay() { close(); }

bool Bay::close() {
  std::lock_guard lock(mutex_);
  closed_ = true;
  if (last_mount_) last_mount_->end();
  condition_.mount = nullptr;
  return !looking_ && (!last_mount_ || last_mount_->is_idle());
}

// It comes before the disk is opened, since a second store on a disk in service would overwrite its tables.
std::shared_ptr<void> Bay::claim(FileSystem::Place place) {
  std::lock_guard lock(shared_.mutex);
  if (std::ranges::contains(shared_.claimed, place))
    fail(Fault::kInput, "the same disk is in service in another folder");
  shared_.claimed.push_back(place);
  return {nullptr, [&shared = shared_, place](void*) {
            std::lock_guard released(shared.mutex);
            std::erase(shared.claimed, place);
          }};
}

// An empty folder that is no mount point is most likely one whose disk failed to mount. Null if so.
std::shared_ptr<Mount> Bay::find_disk() {
  claim_.reset();
  FileSystem& files = shared_.files;
  const std::string objects = folder_ + "/objects";
  if (!files.locate(objects)) {
    const auto own = files.locate(folder_);
    const auto parent = files.locate(folder_ + "/..");
    if (!trusted_ && (!listed_ || !own || !parent || own->device == parent->device)) return nullptr;
    files.make_directory(objects);
  }
  trusted_ = false;
  const auto place = files.locate(objects);
  if (!place) return nullptr;
  std::shared_ptr<void> claimed = claim(*place);
  auto mount =
      std::make_shared<Mount>(files, objects, *place, shared_.owner, shared_.isolated, shared_.on_resize);
  mount->begin();
  shared_.welcome(mount);
  claim_ = std::move(claimed);
  return mount;
}

void Bay::keep_looking(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  for (bool is_first = true; !stop.stop_requested(); is_first = false) {
    const bool was_asked = std::exchange(is_asked_, false);
    std::promise<void> ended = std::exchange(next_look_, {});
    end_of_next_look_ = next_look_.get_future();
    lock.unlock();
    look(was_asked);
    ended.set_value();
    lock.lock();
    asked_.wait_for(lock, stop, shared_.period, [this] { return is_asked_; });
    // Not at once: a node that can't join yet opens its disks anew at each try, ten times a second.
    if (is_first && !closed_ && !condition_.mount) log_trouble(folder_, condition_.trouble);
  }
}

std::shared_future<void> Bay::ask_for_look() {
  std::lock_guard lock(mutex_);
  is_asked_ = true;
  asked_.notify_one();
  return end_of_next_look_;
}

Clock::time_point Bay::last_look() const {
  std::lock_guard lock(mutex_);
  return last_look_;
}

void Bay::look(bool thorough) {
  const auto began = Clock::now();
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Mount> mount = condition_.mount;
  // A write or a removal that hangs could still land on a disk that had been taken back.
  if (closed_ || (!mount && last_mount_ && !last_mount_->is_idle())) return;
  looking_ = true;
  lock.unlock();
  try {
    if (mount) mount->check(thorough);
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
  last_look_ = began;
  ticks_in_look_ = 0;
  looked_.notify_all();
}

// The first cause of a state is the one that is kept.
void Bay::set_out(DiskState state, std::string trouble) {
  if (condition_.mount) condition_.mount->end();
  if (condition_.state == state && !condition_.trouble.empty()) return;
  if (has_looked_ || ticks_in_look_ > 0) log_trouble(folder_, trouble);
  condition_ = {state, std::move(trouble)};
}

void Bay::tick() {
  std::lock_guard lock(mutex_);
  ticks_in_look_ += looking_;
  // A look only reads, and a disk may still do that while its writes or syncs hang.
  const int64_t ticks_in_call = condition_.mount ? condition_.mount->tick() : 0;
  if (std::max(ticks_in_look_, ticks_in_call) * shared_.period > shared_.timeout)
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
