#pragma once

#include "base/address.h"
#include "base/counters.h"

namespace corrow {

// Passes reads on, and adds to `sound_ns` the time that each took, but no more than a sound spinning disk
// would need for it. So that count keeps pace with the clock while a disk works hard, and falls far behind
// while one fails, however many reads the kernel's cache serves meanwhile. As safe to use from many threads
// as `source`.
class TimedSource : public ByteSource {
 public:
  TimedSource(ByteSource& source, Counter& sound_ns) : source_(source), sound_ns_(sound_ns) {}

  void read(const Address& address, std::span<char> out) override;
  std::unique_ptr<ByteSource> session() override;

 private:
  ByteSource& source_;
  Counter& sound_ns_;
  std::unique_ptr<ByteSource> own_session_;
};

}  // namespace corrow
