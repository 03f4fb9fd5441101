#pragma once

#include <functional>
#include <optional>

#include "store/file_system.h"

namespace corrow {

// One machine's share of an object.
struct FragmentId {
  uint64_t volume = 0;
  uint32_t object = 0;
  uint32_t index = 0;  // Data fragments come before parity. Every copy of a copied object is fragment 0.
  auto operator<=>(const FragmentId&) const = default;
};

// A fragment to write, or some of it. A part starts at a block, and ends at one or at the fragment's end.
struct FragmentPart {
  FragmentId id;
  uint32_t length = 0;  // Of the whole fragment.
  uint32_t offset = 0;
  std::string_view bytes;
  std::string_view checksums;  // Of its blocks, if it was stored before. Damage then stays visible.
};

// The stretch of a file that holds a fragment: its frame in docs/formats/storage.md.
class FragmentFile {
 public:
  // Each block of this many bytes has a checksum.
  static constexpr uint32_t kBlock = 4096;
  static constexpr uint32_t kHeader = 32;

  // Bytes of the file, from the first to one past the last.
  struct Span {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  FragmentFile(FragmentId id, uint32_t length, std::shared_ptr<File> file, uint64_t start)
      : id_(id), length_(length), file_(std::move(file)), start_(start) {}
  // The frame whose header is at `start`, if one is. Throws kMissing if that can't be read.
  static std::optional<FragmentFile> at(std::shared_ptr<File> file, uint64_t start);
  // Of the frame of a fragment of this length.
  static uint64_t size_for(uint32_t length);

  FragmentId id() const { return id_; }
  uint32_t length() const { return length_; }

  // Returns the least size that the file then has. `write_end` comes first, and writes the furthest bytes,
  // which end in a checksum.
  using WriteEnd = std::function<void(uint64_t offset, std::string_view bytes)>;
  uint64_t write(const FragmentPart& part, const WriteEnd& write_end) const;

  // These throw kMissing where the frame is damaged.
  // Reads just the bytes asked for, and checks them against the caller's own checksum.
  void read(uint32_t offset, std::span<char> out, uint32_t expected) const;
  // For a caller with no checksum: checks the blocks that it touches. Past the end it gives zeros.
  void read_blocks(uint32_t offset, std::span<char> out) const;

  // For a caller that checks what it makes of the bytes. Past the end it gives zeros.
  void read_unchecked(uint32_t offset, std::span<char> out) const;
  // The same within the fragment, but false where that might wait for the disk.
  bool read_if_cached(uint32_t offset, std::span<char> out) const {
    return offset + out.size() <= length_ && file_->read_if_cached(start_ + kHeader + offset, out);
  }
  // Sets the disk reading.
  void prefetch(uint32_t offset, size_t size) const {
    if (const auto [begin, end] = span_of_read(offset, size); begin < end)
      file_->prefetch(begin, end - begin);
  }

  // What those read. Unless read_blocks() reaches the fragment's end, it reads checksums elsewhere too.
  Span span_of_read(uint32_t offset, size_t size) const;
  Span span_of_blocks(uint32_t offset, size_t size) const;

  // Whether all of it is sound. Calls `pace` with the size of each read.
  bool verify(const std::function<void(size_t)>& pace) const;

 private:
  uint32_t block_checksum(uint32_t block, std::string_view bytes) const;
  uint64_t place_of_checksum(uint32_t block) const;
  [[noreturn]] void damaged(uint64_t offset) const;

  FragmentId id_;
  uint32_t length_;
  std::shared_ptr<File> file_;
  uint64_t start_;
};

}  // namespace corrow
