#pragma once

#include "volumes/objects.h"

namespace corrow {

// Calls `step` after every read, so that long work shows its progress and can be stopped, whatever it reads.
class SteppingReader : public ObjectReader {
 public:
  SteppingReader(ObjectReader& reader, std::function<void()> step)
      : reader_(reader), step_(std::move(step)) {}

  void read(const Address& address, std::span<char> out) override {
    reader_.read(address, out);
    step_();
  }
  void read_together(std::span<const Address> ranges, std::span<char> out) override {
    reader_.read_together(ranges, out);
    step_();
  }
  void read_many(std::span<const Address> addresses, std::span<const std::span<char>> out,
                 const ReadManner& manner) override {
    reader_.read_many(addresses, out, manner);
    step_();
  }

  std::vector<bool> are_written_off(std::span<const Address> records) override {
    return reader_.are_written_off(records);
  }
  bool is_written_off(ObjectId pack) override { return reader_.is_written_off(pack); }
  std::vector<Holders> holders(std::span<const uint64_t> volumes) override {
    return reader_.holders(volumes);
  }

 private:
  ObjectReader& reader_;
  std::function<void()> step_;
};

}  // namespace corrow
