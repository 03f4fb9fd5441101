#pragma once

#include "snapshots/context.h"

namespace corrow::dataset {

// Rewrites the segments of earlier stored formats in today's. Each falls to
// one of the nodes that hold it, so there is no leader and nothing to hand over; two nodes that try at once
// only waste work. See journal/decisions/conversion.md.
class Converter {
 public:
  explicit Converter(Context& context) : context_(context) {}

  // Converts this node's share, one segment at a time. Call it regularly, from one thread.
  void upkeep(const std::stop_token& stop);

 private:
  struct Job;
  std::vector<Job> jobs_in_order() const;
  bool is_own(const SegmentInfo& segment) const;
  void convert(const Job& job, const std::stop_token& stop);

  Context& context_;
  OldSegments::Totals seen_;  // What was left, and since when.
  Clock::time_point seen_since_;
};

}  // namespace corrow::dataset
