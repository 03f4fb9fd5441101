#pragma once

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

// Whether written bytes stay in the kernel's cache. It changes nothing that is stored.
enum class Caching { kOn, kOff };

// The file that holds a fragment, as in docs/formats/storage.md. For one thread at a time.
class FragmentFile {
 public:
  // Each block of this many bytes has a checksum.
  static constexpr uint32_t kBlock = 4096;

  FragmentFile(FragmentId id, std::unique_ptr<File> file) : id_(id), file_(std::move(file)) {}
  FragmentId id() const { return id_; }

  // Writes part of a fragment of `length` bytes. It starts at a block, and ends at one or at the end.
  void write(uint32_t length, uint32_t offset, std::string_view bytes, Caching caching = Caching::kOn);
  void sync() { file_->sync(); }

  // These throw kMissing where the file is damaged.
  uint32_t length();
  // Reads just the bytes asked for, and checks them against the caller's own checksum.
  void read(uint32_t offset, std::span<char> out, uint32_t expected);
  // For a caller with no checksum: checks the blocks that it touches. Past the end it gives zeros.
  void read_blocks(uint32_t offset, std::span<char> out);

 private:
  uint32_t block_checksum(uint32_t block, std::string_view bytes) const;
  [[noreturn]] void damaged(uint64_t offset) const;

  FragmentId id_;
  std::unique_ptr<File> file_;
  std::optional<uint32_t> length_;
};

}  // namespace corrow
