#pragma once

#include <set>

#include "load/held_records.h"

namespace corrow::dataset {

// Keeps this node's loads alive, and reclaims what finished and abandoned loads have left in the catalog and
// on the disks. Safe to use from many threads.
class Stagings {
 public:
  explicit Stagings(Context& context) : context_(context) {}

  // Call it regularly, from one thread.
  void upkeep();

 private:
  friend class Staging;
  struct Sighting {
    uint64_t heartbeat;
    Clock::time_point since;
  };

  bool is_running(uint64_t write);
  // Each does nothing unless the load's heartbeat is still `heartbeat`.
  void beat(uint64_t write, uint64_t heartbeat);
  void reclaim(uint64_t write, uint64_t heartbeat);

  Context& context_;
  std::mutex mutex_;
  std::set<uint64_t> running_;
  std::map<uint64_t, Sighting> sightings_;
};

// What one load has committed but not yet published. It is reclaimed unless it is published before this
// object is destroyed. Every step throws kRetry once another node has taken the load for abandoned, and
// kConflict once its client has abandoned it. Safe to use from many threads.
class Staging {
 public:
  // `receipt` is a key that the publishing transaction creates.
  Staging(Stagings& stagings, const Caller& caller, std::string dataset, std::string receipt);
  Staging(const Staging&) = delete;
  Staging& operator=(const Staging&) = delete;
  ~Staging();

  // For a write that only takes back events. Call it before anything is stored.
  void allow_the_reserve() { may_use_reserve_ = true; }

  uint64_t write() const { return write_; }
  const Persistence& persistence() const { return persistence_; }

  // Stores bytes that are reclaimed when the load ends, however it ends.
  ObjectId store_scratch(Bytes bytes);

  // These two fill in the events' addresses. The second takes the events of one run.
  void store_pack(RawRecords records, Table& events, size_t first_row = 0);
  void store_held(const HeldRecords& records, Table& events);
  std::vector<SegmentInfo> store_segments(std::span<const EncodedSegment> encoded);
  // For those that others replace before the load is published. They count toward no quota.
  void give_back_room(std::span<const SegmentInfo> segments);

  struct Run {
    uint32_t number;
    const pb::Version* version;
    std::span<const SegmentInfo> segments;
  };
  // Writes the records that a change of the run table may then name. `also` joins the last commit.
  // Returns how long that took.
  Duration record(std::span<const Run> runs, const std::function<void(Transaction&)>& also);

  // The transaction commits only if the load is still under way.
  pb::Staging require_open(Transaction& transaction) const;
  // Keeps these runs, in the transaction that puts them in the run table.
  void publish(Transaction& transaction, std::span<const pb::Change::Run> runs) const;

 private:
  struct Delivery;

  // Throws kConflict unless the disks, and any quota, have room for so many more bytes.
  void take_room(uint64_t bytes);
  void commit(Transaction& transaction, Delivery& delivery) const;
  // False if the objects must be written again.
  bool deliver(Delivery delivery);
  void store(const std::function<std::vector<ObjectId>()>& write, const std::set<uint32_t>& raw_of_runs);

  Stagings& stagings_;
  Context& context_;
  const Caller& caller_;
  const Persistence persistence_;
  const std::string dataset_;
  const std::string receipt_;
  const uint64_t write_ = random_id();
  bool may_use_reserve_ = false;

  std::atomic<uint64_t> stored_bytes_ = 0;
  std::mutex queue_mutex_;
  std::vector<Delivery*> waiting_;
  std::mutex turn_mutex_;
  bool opened_ = false;           // By the first commit.
  std::optional<Error> failure_;  // Of a commit. It ends the load, and `waiting_` is not read again.
};

}  // namespace corrow::dataset
