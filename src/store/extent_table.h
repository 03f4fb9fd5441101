#pragma once

#include <set>

#include "store/fragment_file.h"

namespace corrow {

// Names an extent: a volume, and the index of the fragments that it holds.
struct ExtentId {
  uint64_t volume = 0;
  uint32_t index = 0;
  auto operator<=>(const ExtentId&) const = default;
};

// Where a frame lies in its extent.
struct Frame {
  uint32_t block = 0;
  uint32_t length = 0;  // Of the fragment.

  uint64_t start() const { return uint64_t{block} * FragmentFile::kBlock; }
  uint64_t size() const { return FragmentFile::size_for(length); }
  uint32_t blocks() const { return (size() + FragmentFile::kBlock - 1) / FragmentFile::kBlock; }
  bool operator==(const Frame&) const = default;
};

// The file beside an extent that lists its frames, so that they need not be searched for. It only saves time:
// whatever is lost of it is found again in the extent. For one thread at a time.
class ExtentTable {
 public:
  // A fragment that is whole and synced, or else blocks that hold nothing.
  struct Row {
    static constexpr uint32_t kVoid = ~uint32_t{0};
    static Row void_of(uint32_t block, uint32_t blocks) { return {kVoid, {block, blocks}}; }

    uint32_t object;
    Frame frame;  // For kVoid, its length counts blocks.
  };

  ExtentTable(FileSystem& files, std::string path, ExtentId id, uint64_t size)
      : files_(files), path_(std::move(path)), id_(id), size_(size) {}

  uint64_t size() const { return size_; }
  // The rows that are sound, oldest first.
  std::vector<Row> read() const;
  // Returns the file, which is not synced yet.
  std::unique_ptr<File> append(std::span<const Row> rows);
  // Blanks every row of these objects. Returns the same.
  std::unique_ptr<File> erase(const std::set<uint32_t>& objects);

 private:
  struct StoredRow {
    Row row;
    uint32_t checksum;
  };
  static_assert(sizeof(StoredRow) == 16);

  std::vector<StoredRow> read_stored() const;
  uint32_t checksum_of(const Row& row) const;

  FileSystem& files_;
  const std::string path_;
  const ExtentId id_;
  uint64_t size_;
};

}  // namespace corrow
