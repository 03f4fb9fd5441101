#pragma once

#include "repair/throttle.h"
#include "volumes/reader.h"

namespace corrow::cluster {

// Puts one slot's fragments on this node's disk, copied from its holder or rebuilt from the other slots.
class SlotCopy {
 public:
  // `pace` is called with the bytes of each step, and may throw to end the work. `in_small_steps` is asked
  // before each.
  SlotCopy(Context context, Reader& reader, uint64_t id, int slot, std::function<void(size_t)> pace,
           std::function<bool()> in_small_steps)
      : context_(context),
        reader_(reader),
        id_(id),
        slot_(slot),
        pace_(std::move(pace)),
        in_small_steps_(std::move(in_small_steps)) {}

  // Returns those of `objects` that are now whole and synced here; the rest were released or out of reach.
  // With `all_or_none` it ends early once one is out of reach.
  NumberSet run(const NumberSet& objects, bool all_or_none);

 private:
  struct Part {
    Range range;
    uint32_t fragment_length;
  };

  // Some parts, read and ready to write.
  struct Step {
    std::span<const Part> parts;
    std::vector<Bytes> buffers;
    std::vector<Want> wants;
  };

  std::vector<Part> measure(std::span<const uint32_t> objects);
  Step read(std::span<const Part> parts, bool all_or_none) const;
  bool read_in_pieces(Want& want) const;
  void write(const Step& step);
  VolumePtr volume() const;
  uint32_t step_bytes() const;

  Context context_;
  Reader& reader_;
  const uint64_t id_;
  const int slot_;
  const std::function<void(size_t)> pace_;
  const std::function<bool()> in_small_steps_;
  std::vector<uint32_t> whole_;
  std::set<uint32_t> failed_;
};

}  // namespace corrow::cluster
