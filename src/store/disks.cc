#include "store/disks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/json.h"
#include "store/disk_list.h"

namespace corrow {
namespace {

Disks::Store store_of(const std::shared_ptr<Mount>& mount) { return {mount, &mount->store()}; }

// A path may have any bytes, but the catalog and the status take only UTF-8.
std::string in_utf8(const std::string& text) {
  return Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace

Disks::Disks(FileSystem& files, DiskOptions options, std::string owner, FragmentStore::OnResize on_resize)
    : options_(std::move(options)),
      shared_{files,           std::move(owner), std::move(on_resize),
              options_.period, options_.timeout, std::bind_front(&Disks::welcome, this)} {
  // Before the others, one of which may lead to the same disk.
  entries_.emplace_back(shared_, options_.own, true).for_index = true;
  entries_.front().bay.await(Clock::time_point::max());
  follow_list();
  const auto await_all = [this] {
    const auto deadline = Clock::now() + options_.timeout;
    for (const Entry& entry : entries_) entry.bay.await(deadline);
  };
  await_all();
  const Bay::Condition own = entries_.front().bay.condition();
  if (own.state == DiskState::kForeign) throw Error(Fault::kInput, own.trouble);
  // After the listed ones, which may lead to the same disks.
  if (add_unlisted()) await_all();
  if (stores().empty()) throw Error(Fault::kRetry, own.trouble);
}

Disks::~Disks() = default;

std::shared_ptr<Mount> Disks::own_mount() const {
  std::lock_guard lock(mutex_);
  return entries_.front().bay.condition().mount;
}

// False if the last run used no others.
bool Disks::add_unlisted() {
  std::vector<std::string> folders;
  try {
    if (const auto own = own_mount()) folders = read_disk_list(own->files(), options_.own);
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    spdlog::warn("a disk that was retiring may be missed: {}", error.what());
  }
  std::lock_guard lock(mutex_);
  std::erase_if(folders, [this](const auto& folder) {
    return std::ranges::contains(entries_, folder, &Entry::folder);
  });
  for (const std::string& folder : folders) {
    shared_.isolated = true;
    entries_.emplace_back(shared_, folder, false, false).awaited = true;
  }
  return !folders.empty();
}

void Disks::save_list() {
  std::vector<std::string> folders;
  std::unique_lock lock(mutex_);
  for (const Entry& entry : entries_) {
    if (!entry.for_index && !entry.closed) folders.push_back(entry.folder);
  }
  lock.unlock();
  if (const auto own = own_mount()) write_disk_list(own->files(), options_.own, folders);
}

bool Disks::awaits_unlisted() const {
  std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, &Entry::awaited);
}

void Disks::stop_awaiting() {
  std::lock_guard lock(mutex_);
  for (Entry& entry : entries_) entry.awaited = false;
}

// A disk that is no longer listed serves until it has no volumes left.
void Disks::follow_list() {
  std::vector<std::string> listed = options_.listed();
  if (listed.empty()) listed = {options_.own};
  std::list<Entry> gone;  // Destroyed after the lock is released.
  std::lock_guard lock(mutex_);
  // A node with one disk has nothing to serve while that hangs, so it is spared the cost.
  if (listed != std::vector{options_.own}) shared_.isolated = true;
  for (const std::string& folder : listed) {
    if (!std::ranges::contains(entries_, folder, &Entry::folder))
      entries_.emplace_back(shared_, folder, false);
  }
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    entry->for_raw = std::ranges::contains(listed, entry->folder);
    entry->bay.set_listed(entry->for_raw || entry->for_index);
    entry->awaited &= entry->bay.condition().state == DiskState::kAbsent;
    entry->closed |= !entry->for_raw && !entry->for_index && !entry->awaited &&
                     volumes_of(entry->bay.condition().mount) == 0;
    if (entry->closed && entry->bay.close()) gone.splice(gone.end(), entries_, entry);
  }
}

void Disks::tick() {
  {
    std::lock_guard lock(mutex_);
    for (Entry& entry : entries_) entry.bay.tick();
    std::erase_if(mounts_, [](const auto& mount) { return mount->is_idle(); });
  }
  follow_list();
}

void Disks::welcome(const std::shared_ptr<Mount>& mount) {
  std::lock_guard lock(mutex_);
  mounts_.push_back(mount);
  adopt(mount);
}

void Disks::adopt(const std::shared_ptr<Mount>& mount) {
  for (const uint64_t volume : mount->store().volumes()) {
    if (Mounts& copies = copies_[volume]; !std::ranges::contains(copies, mount)) copies.push_back(mount);
  }
}

size_t Disks::volumes_of(const std::shared_ptr<Mount>& mount) const {
  return std::ranges::count_if(copies_, [&](const auto& copies) {
    return std::ranges::contains(copies.second, mount) &&
           !dispensable_.contains({copies.first, store_of(mount)});
  });
}

Bay::Condition Disks::condition_of(const Entry& entry) {
  Bay::Condition condition = entry.bay.condition();
  if (condition.mount && condition.state != DiskState::kSilent && !entry.for_raw && !entry.for_index)
    return {DiskState::kRetiring, "it is no longer listed, and its data is moving away", condition.mount};
  return condition;
}

Disks::Store Disks::find(uint64_t volume) const {
  std::lock_guard lock(mutex_);
  const auto found = copies_.find(volume);
  return found == copies_.end() || found->second.front()->ended() ? nullptr : store_of(found->second.front());
}

Disks::Store Disks::require(uint64_t volume) const {
  Store store = find(volume);
  if (!store) fail(Fault::kMissing, "no disk here has volume {:016x}", volume);
  return store;
}

std::vector<Disks::Store> Disks::copies_of(uint64_t volume) const {
  std::lock_guard lock(mutex_);
  const auto found = copies_.find(volume);
  if (found == copies_.end() || found->second.front()->ended()) return {};
  return {std::from_range,
          found->second | std::views::filter(std::not_fn(&Mount::ended)) | std::views::transform(store_of)};
}

void Disks::read(std::span<FragmentRead> reads, Urgency urgency, const std::stop_token& stop) const {
  const uint64_t volume = reads.front().id.volume;
  const std::vector<Store> copies = copies_of(volume);
  if (copies.size() < 2) return require(volume)->read(reads, urgency, stop);
  const auto is_unread = [](const FragmentRead& read) { return !read.length; };
  for (const Store& store : copies) {
    std::vector<FragmentRead> rest(std::from_range, reads | std::views::filter(is_unread));
    if (rest.empty()) return;
    try {
      store->read(rest, urgency, stop);
    } catch (const Error& error) {
      if (error.fault() != Fault::kMissing) throw;
    }
    auto tried = rest.begin();
    for (FragmentRead& read : reads) {
      if (is_unread(read)) read = *tried++;
    }
  }
}

// Disks take turns in proportion to their free space, so that all fill up together. The index goes to the
// others only if its own disk can't take it, and a silent disk is the last choice.
std::shared_ptr<Mount> Disks::choose(bool index, const std::function<bool(Mount&)>& fits) {
  std::map<std::pair<bool, bool>, std::vector<std::pair<Entry*, std::shared_ptr<Mount>>>> ranks;
  for (Entry& entry : entries_) {
    const auto [state, trouble, mount] = entry.bay.condition();
    const bool meant = index ? entry.for_index : entry.for_raw;
    if (mount && (meant || entry.for_raw) && mount->store().writable() && fits(*mount))
      ranks[{state == DiskState::kSilent, !meant}].emplace_back(&entry, mount);
  }
  if (ranks.empty()) return nullptr;
  const auto& fit = ranks.begin()->second;
  double total = 0;
  for (const auto& [entry, mount] : fit) total += mount->space().available + 1;
  for (const auto& [entry, mount] : fit) entry->credit[index] += (mount->space().available + 1) / total;
  const auto& [entry, mount] =
      *std::ranges::max_element(fit, {}, [&](const auto& each) { return each.first->credit[index]; });
  --entry->credit[index];
  return mount;
}

void Disks::fail_for_room() const {
  fail(Fault::kRetry, "its disk takes no writes: {}", trouble().value_or("none has room"));
}

Disks::Store Disks::place(uint64_t volume) {
  std::unique_lock lock(mutex_);
  if (const auto found = copies_.find(volume); found != copies_.end()) return store_of(found->second.front());
  if (const auto mount = choose(options_.is_index(volume), [](Mount&) { return true; })) {
    copies_[volume] = {mount};
    return store_of(mount);
  }
  lock.unlock();
  fail_for_room();
}

// A disk that has some of the volume comes first. Null if none has the room, or while its home is lost.
std::shared_ptr<Mount> Disks::find_room(uint64_t volume, uint64_t bytes) {
  const auto fits = [&](Mount& mount) {
    return FragmentStore::has_room(mount.space(), bytes - std::min(bytes, mount.store().size(volume)));
  };
  const auto found = copies_.find(volume);
  if (found != copies_.end() && found->second.front()->ended()) return nullptr;
  const bool index = options_.is_index(volume);
  for (const auto& mount : found == copies_.end() ? Mounts() : found->second) {
    const auto is_open = [&](const Entry& entry) {
      return (entry.for_raw || (index && entry.for_index)) && entry.bay.condition().mount == mount;
    };
    if (std::ranges::any_of(entries_, is_open) && mount->store().writable() && fits(*mount)) return mount;
  }
  return choose(index, fits);
}

void Disks::put_first(uint64_t volume, const std::shared_ptr<Mount>& mount) {
  Mounts& copies = copies_[volume];
  std::erase(copies, mount);
  copies.insert(copies.begin(), mount);
  dispensable_.erase({volume, store_of(mount)});
}

void Disks::require_room(uint64_t volume, uint64_t bytes) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Mount> mount = find_room(volume, bytes);
  if (mount) put_first(volume, mount);
  lock.unlock();
  if (!mount) fail_for_room();
  mount->store().require_room(bytes - std::min(bytes, mount->store().size(volume)));
}

std::vector<Disks::Store> Disks::stores() const {
  std::lock_guard lock(mutex_);
  return {std::from_range,
          mounts_ | std::views::filter(std::not_fn(&Mount::ended)) | std::views::transform(store_of)};
}

// Asks the disks again, since a write that came too late may have put back a volume that was removed.
std::vector<uint64_t> Disks::volumes() {
  std::lock_guard lock(mutex_);
  for (const auto& mount : mounts_ | std::views::filter(std::not_fn(&Mount::ended))) adopt(mount);
  return {std::from_range, copies_ | std::views::keys};
}

void Disks::check(Duration patience) {
  const auto deadline = Clock::now() + patience;
  std::vector<std::shared_future<void>> looks;
  std::unique_lock lock(mutex_);
  for (Entry& entry : entries_) {
    const Bay::Condition condition = entry.bay.condition();
    if (condition.mount && condition.state != DiskState::kSilent) looks.push_back(entry.bay.ask_for_look());
  }
  lock.unlock();
  for (const auto& look : looks) look.wait_until(deadline);
}

void Disks::relabel(std::span<const uint64_t> but) {
  std::unique_lock lock(mutex_);
  const Mounts mounts = mounts_;
  lock.unlock();
  for (const auto& mount : mounts) {
    if (!mount->ended() && !std::ranges::contains(but, mount->label())) mount->relabel();
  }
}

std::vector<Disks::Report> Disks::report() const {
  std::lock_guard lock(mutex_);
  std::map<const Mount*, size_t> homes;
  for (const Mounts& copies : copies_ | std::views::values) ++homes[copies.front().get()];
  const auto has_lost = [&](const Entry& entry) {
    return std::ranges::any_of(homes | std::views::keys, [&](const Mount* mount) {
      return mount->ended() && std::filesystem::path(mount->objects()).parent_path() == entry.folder;
    });
  };
  std::vector<Report> reports;
  for (const Entry& entry : entries_ | std::views::filter(std::not_fn(&Entry::closed))) {
    const Clock::time_point checked = entry.bay.last_look();  // First, so that the rest is no older.
    const auto [state, trouble, mount] = condition_of(entry);
    reports.push_back({in_utf8(entry.folder), entry.for_index, entry.for_raw, state, in_utf8(trouble)});
    if (has_lost(entry) || (mount && !altered_in(mount).empty())) reports.back().state = DiskState::kSilent;
    if (!mount) continue;
    reports.back().device = mount->place().device;
    reports.back().space = mount->space();
    reports.back().stored = mount->stored();
    reports.back().is_new = mount->store().is_new();
    reports.back().checked = checked;
    reports.back().label = mount->label();
    reports.back().came_empty = mount->came_empty();
    reports.back().volumes = homes[mount.get()];
  }
  return reports;
}

// Folders on one file system count once.
FileSystem::Space Disks::space_of(const std::vector<Report>& disks) {
  FileSystem::Space total;
  std::set<uint64_t> devices;
  for (const Report& disk : disks) {
    if (!disk.device || !devices.insert(*disk.device).second) continue;
    total.capacity += disk.space.capacity;
    total.available += disk.space.available;
  }
  return total;
}

std::optional<std::string> Disks::trouble() const {
  std::lock_guard lock(mutex_);
  std::optional<std::string> first;
  for (const Entry& entry : entries_ | std::views::filter(&Entry::for_raw)) {
    const auto [state, why, mount] = entry.bay.condition();
    const std::optional<std::string> own = mount ? mount->store().trouble() : entry.folder + ": " + why;
    if (!own) return std::nullopt;
    if (!first) first = own;
  }
  return first.transform(in_utf8);
}

// The catalog counts on no spare files.
std::vector<uint64_t> Disks::altered_in(const std::shared_ptr<Mount>& home) const {
  return {std::from_range, home->store().altered() | std::views::filter([&](uint64_t volume) {
                             return copies_.contains(volume) && copies_.at(volume).front() == home;
                           })};
}

std::vector<uint64_t> Disks::lost() const {
  std::lock_guard lock(mutex_);
  std::vector<uint64_t> volumes;
  for (const auto& [volume, copies] : copies_) {
    if (copies.front()->ended()) volumes.push_back(volume);
  }
  for (const auto& mount : mounts_ | std::views::filter(std::not_fn(&Mount::ended)))
    volumes.append_range(altered_in(mount));
  return volumes;
}

void Disks::forget(uint64_t volume) {
  std::lock_guard lock(mutex_);
  for (const auto& mount : copies_[volume]) mount->store().note_reported(volume);
  for (const auto& mount : copies_[volume] | std::views::filter(&Mount::ended))
    dispensable_.erase({volume, store_of(mount)});
  std::erase_if(copies_[volume], [](const auto& mount) { return mount->ended(); });
  if (copies_[volume].empty()) copies_.erase(volume);
}

std::set<uint64_t> Disks::volumes_on(DiskState state) const {
  std::lock_guard lock(mutex_);
  std::set<uint64_t> volumes;
  for (const Entry& entry : entries_) {
    const Bay::Condition condition = condition_of(entry);
    if (condition.state != state) continue;
    for (const auto& [volume, copies] : copies_) {
      if (copies.front() == condition.mount) volumes.insert(volume);
    }
  }
  return volumes;
}

std::map<uint64_t, std::vector<Disks::Store>> Disks::doubled() const {
  std::lock_guard lock(mutex_);
  std::map<uint64_t, std::vector<Store>> found;
  for (const auto& [volume, copies] : copies_) {
    auto serving = copies | std::views::filter(std::not_fn(&Mount::ended));
    if (!copies.front()->ended() && std::ranges::distance(serving) > 1)
      found[volume].assign_range(serving | std::views::transform(store_of));
  }
  return found;
}

void Disks::make_home(uint64_t volume, const Store& store) {
  std::lock_guard lock(mutex_);
  const auto found = copies_.find(volume);
  for (const auto& mount : found == copies_.end() ? Mounts() : found->second) {
    if (store_of(mount) == store) put_first(volume, mount);
  }
}

void Disks::dispense_with(uint64_t volume) {
  std::lock_guard lock(mutex_);
  const auto found = copies_.find(volume);
  if (found == copies_.end()) return;
  for (const Entry& entry : entries_) {
    const Bay::Condition condition = condition_of(entry);
    if (condition.state == DiskState::kRetiring && std::ranges::contains(found->second, condition.mount))
      dispensable_.emplace(volume, store_of(condition.mount));
  }
}

void Disks::need_all() {
  std::lock_guard lock(mutex_);
  dispensable_.clear();
}

void Disks::remove_copy(uint64_t volume, const Store& store) {
  try {
    store->remove_volume(volume);
  } catch (const Error&) {
    std::lock_guard lock(mutex_);
    if (const auto found = copies_.find(volume); found != copies_.end()) {
      dispensable_.emplace(volume, store);
      std::ranges::stable_partition(found->second, [&](const auto& at) { return store_of(at) != store; });
    }
    throw;
  }
  std::lock_guard lock(mutex_);
  dispensable_.erase({volume, store});
  std::erase_if(copies_[volume], [&](const auto& mount) { return store_of(mount) == store; });
  if (copies_[volume].empty()) copies_.erase(volume);
}

}  // namespace corrow
