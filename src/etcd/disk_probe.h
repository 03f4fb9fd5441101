#pragma once

#include <array>
#include <atomic>
#include <filesystem>

#include "base/types.h"
#include "etcd_supervisor.pb.h"

namespace corrow::etcd {

// Times syncs beside a member's log. Every commit and every read waits for the leader's syncs, and etcd keeps
// a leader whose disk is merely slow.
class DiskProbe {
 public:
  explicit DiskProbe(std::filesystem::path file) : file_(std::move(file)) {}

  // Takes one sample, and returns how long that took. Call from one thread.
  Duration sample();
  // The latest samples must agree, so that a stall which all disks share singles out none.
  Report::Disk verdict() const;
  // Forgets the samples, for a time in which none are taken, but not that the disk is slow. Call from
  // sample()'s thread.
  void rest();
  // As of the last sample.
  int64_t free_bytes() const { return free_bytes_; }

 private:
  const std::filesystem::path file_;
  std::array<Report::Disk, 3> latest_{};
  size_t samples_ = 0;
  std::atomic<Clock::time_point> late_at_ = Clock::time_point::max();  // Of the sample under way.
  std::atomic<int64_t> free_bytes_ = 0;
  std::atomic<Report::Disk> verdict_ = Report::UNSURE;
};

}  // namespace corrow::etcd
