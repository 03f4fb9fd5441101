#include "worker/timed_source.h"

namespace corrow {

void TimedSource::read(const Address& address, std::span<char> out) {
  const auto start = Clock::now();
  source_.read(address, out);
  pace_.note_read(address.length, Clock::now() - start);
}

void TimedSource::read_together(std::span<const Address> ranges, std::span<char> out) {
  const auto start = Clock::now();
  source_.read_together(ranges, out);
  pace_.note_read(out.size(), Clock::now() - start);
}

std::unique_ptr<ByteSource> TimedSource::session() {
  std::unique_ptr<ByteSource> inner = source_.session();
  if (!inner) return nullptr;
  auto timed = std::make_unique<TimedSource>(*inner, pace_);
  timed->own_session_ = std::move(inner);
  return timed;
}

}  // namespace corrow
