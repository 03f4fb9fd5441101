#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace corrow {

// An open file. Safe to use from many threads.
class File {
 public:
  virtual ~File() = default;
  // Fills `out`. Throws kMissing if the file ends first or the disk can't read it.
  virtual void read(uint64_t offset, std::span<char> out) = 0;
  // The same, if the kernel has all the bytes at hand. It waits for no disk.
  virtual bool read_if_cached(uint64_t /*offset*/, std::span<char> /*out*/) { return false; }
  virtual void write(uint64_t offset, std::string_view bytes) = 0;
  // After a failure the file's contents are unknown, whatever a second try says.
  virtual void sync() = 0;
  // Gives the space back. The bytes then read as zeros, and the file keeps its size.
  virtual void discard(uint64_t offset, uint64_t size) = 0;

  // Three hints. The first keeps later writes of this range together on the disk. The second has the next
  // read of it come from the disk, and not from the kernel's cache. The third sets the disk reading it.
  virtual void reserve(uint64_t /*offset*/, uint64_t /*size*/) {}
  virtual void evict(uint64_t /*offset*/, uint64_t /*size*/) {}
  virtual void prefetch(uint64_t /*offset*/, uint64_t /*size*/) {}
};

// All that storage needs of a disk. A file's bytes survive a power cut once the file is synced, and a name
// once the directory that holds it is. Calls throw kMissing for a path that does not exist and kRetry for
// any other failure. Safe to use from many threads.
class FileSystem {
 public:
  struct Stamp {
    uint64_t size = 0;
    uint64_t identity = 0;  // Tells a file from another that takes its name.
  };
  struct Entry {
    std::string name;
    Stamp stamp;
  };
  struct Space {
    uint64_t capacity = 0;
    uint64_t available = 0;
  };
  struct Place {
    uint64_t device = 0;
    uint64_t inode = 0;
    bool operator==(const Place&) const = default;
  };

  virtual ~FileSystem() = default;

  // To read. Throws kRetry only if this process is short of something, and otherwise kMissing.
  virtual std::unique_ptr<File> open(const std::string& path) = 0;
  // As open(), but every read comes from the disk and leaves the kernel's cache as it is.
  virtual std::unique_ptr<File> open_uncached(const std::string& path) { return open(path); }
  // As open(), but the kernel reads no further than it is asked to.
  virtual std::unique_ptr<File> open_exact(const std::string& path) { return open(path); }
  // Makes the file if it is absent, and keeps its contents otherwise.
  virtual std::unique_ptr<File> open_to_write(const std::string& path) = 0;
  // To read and write a file that exists.
  virtual std::unique_ptr<File> open_to_change(const std::string& path) = 0;
  // Replaces `to` in one step.
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // Removes a file, or a directory with all that it holds. Does nothing if there is none.
  virtual void remove(const std::string& path) = 0;

  // Makes its parents too. False if it existed.
  virtual bool make_directory(const std::string& path) = 0;
  // Only to be synced. A failure to open it says nothing of the disk, unlike a failure of that sync. That of
  // one which this process may only pass does nothing.
  virtual std::unique_ptr<File> open_directory(const std::string& path) = 0;
  // In no order. Empty if there is no such directory.
  virtual std::vector<Entry> list(const std::string& directory) = 0;
  virtual Space space(const std::string& directory) = 0;
  // nullopt if there is no such path.
  virtual std::optional<Place> locate(const std::string& path) = 0;
  // nullopt if the path can't be reached. Throws only if this process is short of something.
  virtual std::optional<Stamp> stamp(const std::string& path) = 0;
};

}  // namespace corrow
