#pragma once

#include "search/pipeline/sink.h"

namespace corrow {

// The part of a search's scope that lies in one run, between two times.
struct ScopePart {
  uint32_t run;
  Interval times;
};

// What a search makes, on the nodes and in its report: one for each `output` of the request. Safe to use from
// many threads.
class Output {
 public:
  virtual ~Output() = default;

  // The columns of its pages' rows.
  virtual const Schema& schema() const;
  // Search::bins().
  virtual size_t bins() const { return 1; }

  // False if the segment's rows need no slice.
  virtual bool has_work(const Plan& plan, const Timeline::Segment& segment) const;

  // What run() needs to know of the scope, for slices in this segment.
  virtual std::vector<ScopePart> scope_used(const Plan& plan, const Timeline::Segment& segment) const;
  // Adds to a request with only such parts whatever else run() takes from the whole scope.
  virtual void complete_narrowed(Json& /*request*/) const {}

  virtual std::unique_ptr<Sink> sink() const { return std::make_unique<Sink>(); }
  // Finds the slice's pairs and gives them to a new sink(), unless this output has no use for pairs.
  virtual Page run(const Slice& slice, const PageLimits& limits, Reader& reader) const;

  // Search::check_so_far().
  virtual void check_so_far(const Tally& /*total*/) const {}
  // Adds its own keys to the report.
  virtual void report(const Tally& /*total*/, Json& /*report*/) const {}
};

// Finds the pairs, and checks the events around them.
Page page_of(const Slice& slice, const PageLimits& limits, Reader& reader, Sink& sink);

std::unique_ptr<Output> rows_output(const Plan& plan);
std::unique_ptr<Output> cut_flow_output(const SearchSpec& search);
std::unique_ptr<Output> explain_output(const Plan& plan);
std::unique_ptr<Output> histogram_output(const Plan& plan);

}  // namespace corrow
