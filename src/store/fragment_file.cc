#include "store/fragment_file.h"

#include <algorithm>
#include <array>

#include "base/address.h"
#include "base/error.h"
#include "base/plain.h"
#include "base/types.h"

namespace corrow {
namespace {

struct Header {
  std::array<char, 4> magic = {'C', 'R', 'W', 'F'};
  uint32_t version = 1;
  FragmentId id;
  uint32_t length = 0;
  uint32_t checksum = 0;  // Of the header, with this field 0.
  bool operator==(const Header&) const = default;
};
static_assert(sizeof(Header) == 32);

Header header_for(FragmentId id, uint32_t length) {
  Header header{.id = id, .length = length};
  header.checksum = checksum(bytes_of(std::span(&header, 1)));
  return header;
}

uint64_t place_of_checksum(uint32_t length, uint32_t block) {
  return sizeof(Header) + length + sizeof(uint32_t) * block;
}

}  // namespace

// Covers the block's name too, so that good bytes in the wrong place fail.
uint32_t FragmentFile::block_checksum(uint32_t block, std::string_view bytes) const {
  return checksum(bytes, checksum(bytes_of(std::span(&block, 1)), checksum(bytes_of(std::span(&id_, 1)))));
}

void FragmentFile::damaged(uint64_t offset) const {
  fail(Fault::kMissing, "object {} of volume {:016x} is damaged near byte {}", id_.object, id_.volume,
       offset);
}

void FragmentFile::write(uint32_t length, uint32_t offset, std::string_view bytes, Caching caching) {
  std::vector<uint32_t> checksums;
  for (size_t at = 0; at < bytes.size(); at += kBlock) {
    checksums.push_back(block_checksum((offset + at) / kBlock, bytes.substr(at, kBlock)));
  }
  if (offset == 0) {
    const Header header = header_for(id_, length);
    file_->write(0, bytes_of(std::span(&header, 1)));
  }
  if (caching == Caching::kOff) {
    file_->write_uncached(sizeof(Header) + offset, bytes);
  } else {
    file_->write(sizeof(Header) + offset, bytes);
  }
  file_->write(place_of_checksum(length, offset / kBlock), bytes_of(std::span(checksums)));
}

uint32_t FragmentFile::length() {
  if (!length_) {
    Header header;
    file_->read(0, room_in(std::span(&header, 1)));
    if (header != header_for(id_, header.length)) damaged(0);
    length_ = header.length;
  }
  return *length_;
}

void FragmentFile::read(uint32_t offset, std::span<char> out, uint32_t expected) {
  file_->read(sizeof(Header) + offset, out);
  if (checksum(bytes_of(out)) != expected) damaged(offset);
}

void FragmentFile::read_blocks(uint32_t offset, std::span<char> out) {
  const uint64_t end = std::min<uint64_t>(offset + out.size(), length());
  const size_t present = end > offset ? end - offset : 0;
  std::ranges::fill(out.subspan(present), 0);
  if (present == 0) return;

  const uint32_t first = offset / kBlock;
  std::vector<uint32_t> checksums((end + kBlock - 1) / kBlock - first);
  file_->read(place_of_checksum(length(), first), room_in(std::span(checksums)));
  const uint32_t start = first * kBlock;
  Bytes blocks(std::min<uint64_t>(checksums.size() * kBlock, length() - start), 0);
  file_->read(sizeof(Header) + start, blocks);
  for (size_t i = 0; i < checksums.size(); ++i) {
    const std::string_view block = std::string_view(blocks).substr(i * kBlock, kBlock);
    if (block_checksum(first + i, block) != checksums[i]) damaged(start + i * kBlock);
  }
  blocks.copy(out.data(), present, offset - start);
}

}  // namespace corrow
