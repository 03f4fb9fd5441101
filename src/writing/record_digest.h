#pragma once

#include "writing/writing.h"

// What tells raw records apart. None of it is stored. Equal lengths and checksums don't make records equal:
// all that end in their own CRC-32 have the same one.
namespace corrow::dataset {

// A stored record that starts so stands for one in the site's own files. See docs/protocol.md.
inline constexpr std::string_view kPointerMark = "\x89\xd1RAW\x1a\xf7\x9c";

// A record's print is a hash of its bytes, and never 0, which stands for no record. A pointer's print has the
// pointer's digest in these bits, or 0 if it has none.
inline constexpr uint64_t kDigestBits = (1 << 24) - 1;
uint64_t print_of(std::optional<std::string_view> record);
// Pointers to one place are the same unless both have a digest, and those differ.
bool is_same_record(uint64_t print, uint64_t other);

// Of stored records. Throws kRetry.
std::vector<uint64_t> read_prints(ObjectReader& reader, std::span<const Address> addresses);

// A sum over the events with these `numbers`, like those of digest.h. It leaves out the pointers' digests.
uint64_t records_digest(std::span<const uint64_t> numbers, std::span<const uint64_t> prints);
uint64_t records_digest(std::span<const uint64_t> numbers, RawRecords records);

// The same for stored events, whose records it reads.
uint64_t read_records_digest(ObjectReader& reader, const Table& events);

}  // namespace corrow::dataset
