#include "etcd/disk_probe.h"

#include <algorithm>

#include "base/error.h"
#include "etcd/write_file.h"

namespace corrow::etcd {
namespace {

constexpr Duration kQuick = 50ms;
constexpr Duration kSlow = 100ms;

}  // namespace

Duration DiskProbe::sample() {
  const auto start = Clock::now();
  late_at_ = start + kSlow;
  bool synced = true;
  try {
    overwrite_file(file_, "probe");
  } catch (const Error&) {
    synced = false;
  }
  const Duration took = Clock::now() - start;
  const Report::Disk disk = !synced || took > kSlow ? Report::SLOW
                            : took < kQuick         ? Report::QUICK
                                                    : Report::UNSURE;
  latest_[samples_++ % latest_.size()] = disk;
  verdict_ = std::ranges::count(latest_, disk) == std::ssize(latest_) ? disk : Report::UNSURE;
  late_at_ = Clock::time_point::max();
  std::error_code error;
  const auto space = std::filesystem::space(file_.parent_path(), error);
  free_bytes_ = error ? 0 : space.available;
  return took;
}

void DiskProbe::rest() {
  latest_ = {};
  if (verdict_ != Report::SLOW) verdict_ = Report::UNSURE;
}

// A disk that hangs ends no sample.
Report::Disk DiskProbe::verdict() const {
  const bool late = Clock::now() > late_at_.load();
  const Report::Disk verdict = verdict_;
  return late && verdict == Report::QUICK ? Report::UNSURE : verdict;
}

}  // namespace corrow::etcd
