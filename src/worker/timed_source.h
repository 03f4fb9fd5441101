#pragma once

#include "base/address.h"
#include "worker/disk_pace.h"

namespace corrow {

// Passes reads on, and tells `pace` of each. As safe to use from many threads as `source`.
class TimedSource : public ByteSource {
 public:
  TimedSource(ByteSource& source, DiskPace& pace) : source_(source), pace_(pace) {}

  void read(const Address& address, std::span<char> out) override;
  void read_together(std::span<const Address> ranges, std::span<char> out) override;
  std::unique_ptr<ByteSource> session() override;

 private:
  ByteSource& source_;
  DiskPace& pace_;
  std::unique_ptr<ByteSource> own_session_;
};

}  // namespace corrow
