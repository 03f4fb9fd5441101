#pragma once

#include "live_time/inquiry.h"
#include "search/outputs/output.h"

namespace corrow {

// The keys of a request for live time at the `places` of a sample, and of one for rates that asks for a
// member_sample(). Users can't give them.
inline constexpr const char* kPlacesKey = "places";
inline constexpr const char* kSampleKey = "sample";

std::unique_ptr<Output> live_time_output(const Plan& plan, std::span<const SearchSpec> variants,
                                         const Json& places);
std::unique_ptr<Output> member_sample_output(const Plan& plan, const Json& spec);
std::unique_ptr<Output> counts_by_cell_output(const Plan& plan);

// For a search whose pairs have at most so many `events`. The report's `sharing` has for each row the mean
// number of other pairs that a pair shares an event with. Its `places` have, in order, for each event that
// was that member, its time, the number of its pairs and the bits of its x, y and z as floats.
Json member_sample(uint64_t events, std::optional<expr::Subject> place_of = std::nullopt);

// `count` adds to a page's tally, for one search or for each of a sweep.
std::unique_ptr<Sink> counting_sink(std::function<void(const Tuples&, Page&)> count);

// A count's variance over its mean.
double variance_per_count(const SearchSpec& search);

}  // namespace corrow
