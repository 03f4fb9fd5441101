#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <optional>
#include <vector>

#include "base/address.h"
#include "catalog/catalog.h"

namespace corrow {

// An object's name is never used again, not even by a retry, so it also identifies the write that made it.
struct ObjectId {
  uint64_t volume = 0;
  uint32_t number = 0;
  auto operator<=>(const ObjectId&) const = default;
};

// How long a write goes on after a failed try. The defaults suit a caller that can cheaply be asked again.
struct Persistence {
  int most_tries = 8;
  Duration retry_for = 8s;                            // From the first failure.
  std::function<bool()> gone = [] { return false; };  // Nobody waits for the write any more.
  // Its delay matters more than the work and the room that it costs to leave a slow node and write it again.
  bool urgent = true;
  // It is one of a steady stream, which can take its time to spread over the nodes. Opening a volume costs as
  // many syncs as a small write.
  bool steady = false;
};

// Writes objects to volumes. Each write returns once its bytes are synced on enough machines to lose any
// two, moving to other machines as needed; or it throws kRetry. An object exists only once it is committed.
// Safe to use from many threads.
class ObjectWriter {
 public:
  struct Pack {
    ObjectId object;
    std::vector<Address> addresses;  // One for each record.
  };
  static constexpr size_t kMaxPackBytes = 64 << 20;

  virtual ~ObjectWriter() = default;
  // Stored as copies, on other machines than the segment before it.
  virtual ObjectId write_segment(std::string_view bytes, const Persistence& persistence) = 0;
  // At most kMaxPackBytes in all. read_pack_contents() gives the label back, unless it is empty.
  virtual Pack write_pack(std::span<const std::string_view> records, std::string_view label,
                          const Persistence& persistence) = 0;
  // Over how many disks a pack's records would be spread now.
  virtual uint32_t data_fragments() const = 0;
};

enum class Commit {
  kDone,
  kAlready,  // An earlier try of this transaction landed.
  kSealed,   // The volume was sealed first, so the object may be gone. Nothing was changed: write it again.
};
Commit commit_object(Transaction& transaction, ObjectId object);

// The object's bytes are deleted after a grace period. Does nothing if it is not committed.
void release_object(Transaction& transaction, ObjectId object);

bool is_released(const CatalogView& view, ObjectId object);
// The objects of a volume that are committed and not released.
std::vector<ObjectId> live_objects_in(const CatalogView& view, uint64_t volume);

// Whether an operator has declared any object lost, and this one. For a pack that is recoded it can only say
// whether any of its volume is: ask the ObjectReader.
bool has_write_offs(const CatalogView& view);
bool is_written_off(const CatalogView& view, ObjectId object);
// The revision at which objects were last declared lost; 0 if none is.
Kv::Revision last_write_off(const CatalogView& view);

using Holders = absl::InlinedVector<NodeId, 4>;

// What the caller of a read knows, and wants to know.
struct ReadManner {
  bool bulk = false;  // It is a part of a large fetch, however small it is itself.
  // Called again and again while the read waits for a disk that is merely busy.
  std::function<void()> queued = [] {};
  // Called for each call to a holder, with the time that it was out, whether or not it was answered.
  std::function<void(NodeId, Duration)> waited = [](NodeId, Duration) {};
};

// Reads committed objects from wherever they can be had: this node's disk, another holder, or rebuilt from
// other fragments. It works around dead, paused and rotten holders. Safe to use from many threads.
class ObjectReader : public ByteSource {
 public:
  // Reads all at once, with one call to each holder; `out[i]` has room for `addresses[i]`. Throws kInput
  // for an address that the catalog does not know, and kRetry if some bytes are out of reach.
  virtual void read_many(std::span<const Address> addresses, std::span<const std::span<char>> out,
                         const ReadManner& manner) = 0;

  // Whether an operator has declared each record lost, or any part of the pack. Of a recoded volume only what
  // lies in a written-off stripe is, so these may read its map. They throw kRetry.
  virtual std::vector<bool> are_written_off(std::span<const Address> records) = 0;
  virtual bool is_written_off(ObjectId pack) = 0;

  // For each volume of copies, the nodes that hold it and that the catalog takes to be up, in the order of
  // its slots.
  virtual std::vector<Holders> holders(std::span<const uint64_t> volumes) = 0;
};

}  // namespace corrow
