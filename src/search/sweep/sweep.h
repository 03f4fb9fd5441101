#pragma once

#include <atomic>
#include <deque>

#include "search/outputs/output.h"
#include "search/sweep/families.h"

namespace corrow {

// Many searches in one pass over the slices. Each family has a plan, and the tally has a slot for each family
// and for each search.
class Sweep : public Output {
 public:
  // Throws kInput.
  Sweep(const Json& request, const std::shared_ptr<const Timeline>& timeline, const OutputMaker& make);

  const Plan& first_plan() const { return families_.front().plan; }

  // Search::check_sample().
  void check_samples(SegmentCache& cache) const;

  size_t bins() const override { return bins_; }
  bool has_work(const Plan& plan, const Timeline::Segment& segment) const override;
  Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const override;
  void report(const Tally& total, Json& report) const override;

 private:
  struct Planned {
    Planned(Family family, const std::shared_ptr<const Timeline>& timeline, size_t its_slot,
            const OutputMaker& make);

    Plan plan;
    std::unique_ptr<Output> output;
    std::vector<size_t> places;
    size_t slot;  // Its variants' follow.
    mutable std::atomic<uint64_t> nanoseconds = 0;
  };

  // Returns where the page ended.
  static Cursor add_page(const Planned& family, const Slice& slice, const PageLimits& limits, Reader& outer,
                         Page& all);

  std::deque<Planned> families_;
  size_t searches_ = 0;
  size_t bins_ = 0;
  std::vector<std::string> warnings_;
};

}  // namespace corrow
