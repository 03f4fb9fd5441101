#pragma once

#include <functional>
#include <limits>

#include "base/release.h"
#include "search/search.h"
#include "worker/pace.h"

namespace corrow {

// The call by which a gateway has another node work on a search, and its reply.
inline constexpr std::string_view kSliceMethod = "slices";
// Given the bytes of a call's id, answers with an EffortReply.
inline constexpr std::string_view kEffortMethod = "effort";

// A node is busy from this share of its cores or its disk on. The kernel and a member of the catalog may take
// the rest.
inline constexpr double kBusyShare = 0.4;
inline constexpr float kAnySlowness = std::numeric_limits<float>::infinity();

// A search as it travels between nodes.
struct Query {
  std::string user;
  std::string dataset;
  std::string snapshot;  // An id.
  std::string request;   // The client's, in JSON.
  // The cluster's when the search began. Each node plans for itself, and all must plan as this level does.
  Level level = this_release().level;
  uint64_t shape = 0;  // For the Forecast.
  uint64_t id = 0;     // For Plans.
  // If set, it makes the request of each call instead, for just those slices. It does not travel.
  std::function<std::string(std::span<const Slice>)> request_for;
};

struct SliceCall {
  Query query;
  uint64_t id = 0;  // Random.
  Rank rank;
  float share = 0;             // Of a search's first call to the node: its rows, beside the mean node's.
  bool has_size = true;        // A gateway of release 0.9.0 tells only whether its search is dear.
  bool may_decline = false;    // Slices for which the node is not warm yet.
  bool may_leave_out = false;  // The gateway knows of SliceReply::left_out.
  size_t byte_budget = 0;      // The node starts no more pages once it has this many bytes of rows.
  std::vector<Slice> slices;   // Disjoint and in order.
  float most_slowness = kAnySlowness;  // A node whose disk is slower hands all slices back.
  Duration work_before{};              // What the node has already done for the search.
  float stretch = 1;                   // Of the gateway's node: see CorePace.
};

// A part of a slice, which ends where the next span starts or where the slice does.
struct Span {
  Cursor from;
  std::optional<uint64_t> rows;  // Unset if the span is still to do.
};

// As DiskPace gives them.
struct DiskWork {
  Duration delivered{};  // Since the call came, for any search.
  float slowness = 1;
};

struct SliceReply {
  std::vector<Span> spans;  // They tile the call's slices, in order.
  size_t left_out = 0;      // But for so many, which are finished and gave no rows.
  Tally tally;              // Of the finished spans.
  Table rows;               // Of the finished spans, in order.
  Duration work{};          // Processor time.
  bool busy = false;        // The node's cores, or its disk, were at work meanwhile.
  bool declined = false;    // Some spans are still to do because the node is not warm yet.
  DiskWork disk;
  Pace pace;
  Duration size{};  // Of the search, as this node foresees it. Release 0.9.0 gives none.
};

// What a SliceReply would say so far.
struct EffortReply {
  Duration work{};
  bool busy = false;
  DiskWork disk;
  Pace pace;
  Duration size{};
  bool is_in_line = false;  // The call waits for other dear searches, and those get on.
};

// A reply with all slices still to do.
SliceReply handed_back(const SliceCall& call, DiskWork disk = {});

bool is_finished(const SliceReply& reply);

// Takes the spans of the slices that are finished and gave no rows out of the reply.
void leave_out_empty(SliceReply& reply, std::span<const Slice> slices);

// The bytes of a query may be put before those of a call. They then fill in what that one's query lacks.
Bytes encode(const Query& query);
Bytes encode(const SliceCall& call);
Bytes encode(SliceReply reply);
Bytes encode(const EffortReply& reply);
// Throws kRetry if this release can't plan at the call's level.
SliceCall decode_call(const Bytes& bytes);
SliceReply decode_reply(const Bytes& bytes, const Schema& schema);
EffortReply decode_effort(std::string_view bytes);

inline void add(Tally& total, const Tally& part) {
  for (const auto& [key, count] : part) total[key] += count;
}

}  // namespace corrow
