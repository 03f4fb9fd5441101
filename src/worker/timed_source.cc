#include "worker/timed_source.h"

#include <algorithm>

#include "base/types.h"

namespace corrow {
namespace {

constexpr Duration kSlowestSeek = 15ms;
constexpr Duration kSlowestByte = 25ns;  // 40 MB/s.

}  // namespace

void TimedSource::read(const Address& address, std::span<char> out) {
  const auto start = Clock::now();
  source_.read(address, out);
  sound_ns_ += std::min(Clock::now() - start, kSlowestSeek + address.length * kSlowestByte) / 1ns;
}

std::unique_ptr<ByteSource> TimedSource::session() {
  std::unique_ptr<ByteSource> inner = source_.session();
  if (!inner) return nullptr;
  auto timed = std::make_unique<TimedSource>(*inner, sound_ns_);
  timed->own_session_ = std::move(inner);
  return timed;
}

}  // namespace corrow
