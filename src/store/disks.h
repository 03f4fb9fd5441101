#pragma once

#include <list>

#include "store/bay.h"

namespace corrow {

struct DiskOptions {
  std::string own;  // The node's own folder. It is the first choice for the index.
  // The folders for raw records, or none to keep those in `own` too. It is asked again and again.
  std::function<std::vector<std::string>()> listed;
  std::function<bool(uint64_t volume)> is_index;
  Duration period;   // Between checks of each disk.
  Duration timeout;  // For a disk that hangs.
};

// All disks of a node, as one store. Each volume has its home on one of them. When that disk fails, the
// volume stays there, with nothing to read and no way to write, until it is forgotten: so no fragment is ever
// begun on one disk and finished on another. Safe to use from many threads.
class Disks {
 public:
  using Store = std::shared_ptr<FragmentStore>;
  struct Report {
    std::string folder;
    bool for_index = false;
    bool for_raw = false;
    DiskState state = DiskState::kUp;
    std::string trouble;
    std::optional<uint64_t> device;  // This and the rest are set only if it serves.
    FileSystem::Space space;
    uint64_t stored = 0;
    size_t volumes = 0;
    bool is_new = false;
    Clock::time_point checked;
    uint64_t label = 0;
    bool came_empty = false;
  };

  // Returns once each disk has answered, or a listed one has timed out. Throws kInput if `own` has another
  // owner, and kRetry if no disk serves.
  Disks(FileSystem& files, DiskOptions options, std::string owner, FragmentStore::OnResize on_resize);
  ~Disks();

  // The volume's home, or null if it has none in service.
  Store find(uint64_t volume) const;
  // The same, but gives it one if it has none. Throws kRetry.
  Store place(uint64_t volume);
  // Gives the volume a home that takes writes, is to stay, and lets it grow to `bytes`. Its files on other
  // disks become spare ones, so the catalog must count on none of them. Throws kRetry.
  void require_room(uint64_t volume, uint64_t bytes);
  // The volume's home, and then each other disk in service that has files of it. None without a home.
  std::vector<Store> copies_of(uint64_t volume) const;
  // One for each disk in service.
  std::vector<Store> stores() const;
  // Those with a home.
  std::vector<uint64_t> volumes();

  // These are as in FragmentStore.
  void write(std::span<const FragmentPart> parts, Urgency urgency) {
    if (!parts.empty()) place(parts.front().id.volume)->write(parts, urgency);
  }
  // What the home can't give may come from spare files.
  void read(std::span<FragmentRead> reads, Urgency urgency, const std::stop_token& stop = {}) const;
  FragmentFile open(FragmentId id) const { return require(id.volume)->open(id); }
  std::map<uint32_t, ExtentSummary> extents(uint64_t volume) const {
    const Store store = find(volume);
    return store ? store->extents(volume) : std::map<uint32_t, ExtentSummary>();
  }
  bool verify(FragmentId id, const std::function<void(size_t)>& pace) const {
    const Store store = find(id.volume);
    return store && store->verify(id, pace);
  }
  std::vector<FragmentStore::Entry> list(uint64_t volume) const {
    const Store store = find(volume);
    return store ? store->list(volume) : std::vector<FragmentStore::Entry>();
  }
  uint64_t size(uint64_t volume) const {
    const Store store = find(volume);
    return store ? store->size(volume) : 0;
  }
  void remove(std::span<const FragmentStore::Entry> entries) const {
    if (const Store store = entries.empty() ? nullptr : find(entries.front().id.volume))
      store->remove(entries);
  }
  void remove_volume(uint64_t volume) {
    if (const Store store = find(volume)) remove_copy(volume, store);
  }

  // Call it once a period. It follows the list of folders, and notices disks that hang.
  void tick();
  // Notes in the node's own folder which others are in use, for the next start. Throws kRetry.
  void save_list();
  // Whether a disk that is no longer listed was in use before the start, and may yet be mounted.
  bool awaits_unlisted() const;
  void stop_awaiting();
  // Checks the disks in service now, and waits up to `patience` for that.
  void check(Duration patience);
  std::vector<Report> report() const;
  // As Mount::relabel, for the disks in service whose labels are not among these.
  void relabel(std::span<const uint64_t> but = {});
  static FileSystem::Space space_of(const std::vector<Report>& disks);
  // Why the node takes no writes: it has no disk left that takes raw records.
  std::optional<std::string> trouble() const;

  // The volumes whose home has failed, or has found their files altered.
  std::vector<uint64_t> lost() const;
  // Ends that. If its home has failed, the volume may then have another.
  void forget(uint64_t volume);
  // The volumes whose home is on a disk in this state.
  std::set<uint64_t> volumes_on(DiskState state) const;

  // The volumes that are on several disks in service, as when an old one is back. The home comes first.
  std::map<uint64_t, std::vector<Store>> doubled() const;
  // The volume's files on retiring disks stay there, and no longer keep those in service.
  void dispense_with(uint64_t volume);
  // Takes that back, for all volumes.
  void need_all();
  void make_home(uint64_t volume, const Store& store);
  // If it throws, those files no longer keep their disk from retiring, nor stand before other copies.
  void remove_copy(uint64_t volume, const Store& store);

 private:
  using Mounts = std::vector<std::shared_ptr<Mount>>;
  struct Entry {
    Entry(Bay::Shared& shared, const std::string& path, bool own, bool listed = true)
        : folder(path), bay(shared, path, own, listed) {}
    const std::string folder;
    bool for_index = false;
    bool for_raw = false;
    bool closed = false;
    bool awaited = false;            // It was in use before the start, and may yet be mounted.
    std::array<double, 2> credit{};  // Towards its next volume of raw records, and of the index.
    Bay bay;
  };

  static Bay::Condition condition_of(const Entry& entry);
  Store require(uint64_t volume) const;
  void follow_list();
  bool add_unlisted();
  std::shared_ptr<Mount> own_mount() const;
  void welcome(const std::shared_ptr<Mount>& mount);
  void adopt(const std::shared_ptr<Mount>& mount);
  std::shared_ptr<Mount> choose(bool index, const std::function<bool(Mount&)>& fits);
  std::shared_ptr<Mount> find_room(uint64_t volume, uint64_t bytes);
  void put_first(uint64_t volume, const std::shared_ptr<Mount>& mount);
  [[noreturn]] void fail_for_room() const;
  std::vector<uint64_t> altered_in(const std::shared_ptr<Mount>& home) const;
  size_t volumes_of(const std::shared_ptr<Mount>& mount) const;

  const DiskOptions options_;
  Bay::Shared shared_;
  mutable std::mutex mutex_;
  std::map<uint64_t, Mounts> copies_;  // By volume: its home, then any other disk that has files of it.
  Mounts mounts_;                      // Each has been welcomed. Some may have ended.
  std::set<std::pair<uint64_t, Store>>
      dispensable_;  // Copies of volumes that stay, but may leave with their disk.
  std::list<Entry> entries_;
};

}  // namespace corrow
