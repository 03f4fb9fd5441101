#include "store/fragment_file.h"

#include <algorithm>
#include <array>

#include "base/address.h"
#include "base/error.h"
#include "base/plain.h"
#include "base/types.h"

namespace corrow {
namespace {

constexpr size_t kStepBytes = 4 << 20;

struct Header {
  std::array<char, 4> magic = {'C', 'R', 'W', 'F'};
  uint32_t version = 1;
  FragmentId id;
  uint32_t length = 0;
  uint32_t checksum = 0;  // Of the header, with this field 0.
  bool operator==(const Header&) const = default;
};
static_assert(sizeof(Header) == FragmentFile::kHeader);

Header header_for(FragmentId id, uint32_t length) {
  Header header{.id = id, .length = length};
  header.checksum = checksum(bytes_of(std::span(&header, 1)));
  return header;
}

uint64_t blocks_in(uint64_t bytes) { return (bytes + FragmentFile::kBlock - 1) / FragmentFile::kBlock; }

}  // namespace

std::optional<FragmentFile> FragmentFile::at(std::shared_ptr<File> file, uint64_t start) {
  Header header;
  file->read(start, room_in(std::span(&header, 1)));
  if (header != header_for(header.id, header.length)) return std::nullopt;
  return FragmentFile(header.id, header.length, std::move(file), start);
}

uint64_t FragmentFile::size_for(uint32_t length) {
  return sizeof(Header) + length + sizeof(uint32_t) * blocks_in(length);
}

uint64_t FragmentFile::place_of_checksum(uint32_t block) const {
  return start_ + kHeader + length_ + sizeof(uint32_t) * block;
}

// Covers the block's name too, so that good bytes in the wrong place fail.
uint32_t FragmentFile::block_checksum(uint32_t block, std::string_view bytes) const {
  return checksum(bytes, checksum(bytes_of(std::span(&block, 1)), checksum(bytes_of(std::span(&id_, 1)))));
}

void FragmentFile::damaged(uint64_t offset) const {
  fail(Fault::kMissing, "object {} of volume {:016x} is damaged near byte {}", id_.object, id_.volume,
       offset);
}

uint64_t FragmentFile::write(const FragmentPart& part, const WriteEnd& write_end) const {
  std::vector<uint32_t> checksums;
  for (size_t at = 0; at < part.bytes.size() && part.checksums.empty(); at += kBlock) {
    checksums.push_back(block_checksum((part.offset + at) / kBlock, part.bytes.substr(at, kBlock)));
  }
  const Header header = header_for(id_, length_);
  if (length_ == 0) {
    write_end(start_, bytes_of(std::span(&header, 1)));
    return start_ + kHeader;
  }
  if (part.bytes.empty()) return 0;
  write_end(place_of_checksum(part.offset / kBlock),
            part.checksums.empty() ? bytes_of(std::span(checksums)) : part.checksums);
  if (part.offset == 0) file_->write(start_, bytes_of(std::span(&header, 1)));
  file_->write(start_ + kHeader + part.offset, part.bytes);
  return place_of_checksum(blocks_in(part.offset + part.bytes.size()));
}

FragmentFile::Span FragmentFile::span_of_read(uint32_t offset, size_t size) const {
  return {start_ + kHeader + std::min(offset, length_),
          start_ + kHeader + std::min<uint64_t>(offset + size, length_)};
}

void FragmentFile::read_unchecked(uint32_t offset, std::span<char> out) const {
  const auto [begin, end] = span_of_read(offset, out.size());
  file_->read(begin, out.first(end - begin));
  std::ranges::fill(out.subspan(end - begin), 0);
}

void FragmentFile::read(uint32_t offset, std::span<char> out, uint32_t expected) const {
  file_->read(start_ + kHeader + offset, out);
  if (checksum(bytes_of(out)) != expected) damaged(offset);
}

FragmentFile::Span FragmentFile::span_of_blocks(uint32_t offset, size_t size) const {
  if (length_ > 0 && (size == 0 || offset >= length_)) return {start_, start_};
  const uint64_t end = blocks_in(offset + size) * kBlock;
  return {start_ + (offset < kBlock ? 0 : kHeader + std::min(offset, length_) / kBlock * kBlock),
          start_ + (end < length_ ? kHeader + end : size_for(length_))};
}

void FragmentFile::read_blocks(uint32_t offset, std::span<char> out) const {
  const uint64_t end = std::min<uint64_t>(offset + out.size(), length_);
  const size_t present = end > offset ? end - offset : 0;
  std::ranges::fill(out.subspan(present), 0);
  if (offset == 0 && (present > 0 || length_ == 0)) {
    const auto found = at(file_, start_);
    if (!found || found->id_ != id_ || found->length_ != length_) damaged(0);
  }
  if (present == 0) return;

  const uint32_t first = offset / kBlock;
  const uint32_t start = first * kBlock;
  std::vector<uint32_t> checksums(blocks_in(end) - first);
  const size_t size = std::min<uint64_t>(checksums.size() * kBlock, length_ - start);
  Bytes wider(size == present ? 0 : size, 0);
  const std::span<char> blocks = wider.empty() ? out.first(present) : std::span(wider);
  file_->read(start_ + kHeader + start, blocks);
  file_->read(place_of_checksum(first), room_in(std::span(checksums)));
  for (size_t i = 0; i < checksums.size(); ++i) {
    const std::string_view block = bytes_of(blocks).substr(i * kBlock, kBlock);
    if (block_checksum(first + i, block) != checksums[i]) damaged(start + i * kBlock);
  }
  if (!wider.empty()) wider.copy(out.data(), present, offset - start);
}

bool FragmentFile::verify(const std::function<void(size_t)>& pace) const {
  try {
    Bytes buffer;
    for (uint64_t offset = 0; offset == 0 || offset < length_; offset += kStepBytes) {
      buffer.resize(std::min(kStepBytes, length_ - offset));
      read_blocks(offset, buffer);
      pace(buffer.size());
    }
    return true;
  } catch (const Error& error) {
    if (error.fault() != Fault::kMissing) throw;
    return false;
  }
}

}  // namespace corrow
