#include "worker/roster_homes.h"

#include "index/wire.h"
#include "worker/plan_query.h"

namespace corrow {
namespace {

constexpr std::string_view kRosterMethod = "roster";  // A RosterWanted, and then a SliceCall without slices.
constexpr Duration kPatience = 2s;                    // With each holder. A cold one must read the sketch.
constexpr size_t kHoldersAsked = 2;

}  // namespace

RosterHomes::RosterHomes(NodeId self, Datasets& datasets, ObjectReader& objects, const Homes& homes,
                         SegmentCache& cache, Transport& transport, Counters& counters)
    : self_(self),
      datasets_(datasets),
      objects_(objects),
      homes_(homes),
      cache_(cache),
      transport_(transport),
      given_(counters["rosters_given"]) {
  transport.serve(std::string(kRosterMethod), std::bind_front(&RosterHomes::give, this));
}

AskHome RosterHomes::for_search(const Query& query) {
  return [this, &query](const SegmentInfo& segment, const RosterWanted& wanted,
                        const std::function<void()>& pause_point) -> std::optional<Bytes> {
    Bytes request;
    put(request, wanted);
    request += encode(SliceCall{.query = query});
    const Holders holders = Homes::home_first(
        segment.footer, objects_.holders({&segment.footer.volume, 1}).front(), *homes_.prices());
    for (const NodeId holder : holders | std::views::take(kHoldersAsked)) {
      if (holder == self_) break;
      std::future<Reply> call = transport_.start_call(holder, kRosterMethod, request, kPatience);
      while (call.wait_for(10ms) != std::future_status::ready) pause_point();
      if (Reply reply = call.get()) return *std::move(reply);
    }
    return std::nullopt;
  };
}

// It takes no turn of the scheduler: the caller holds one of its own meanwhile, and may be this node's callee
// too.
Bytes RosterHomes::give(const Bytes& request, const std::stop_token& abandoned) {
  const auto wanted = WireReader(request).get<RosterWanted>();
  const Query query = decode_call(request.substr(sizeof wanted)).query;
  const Admission::Ticket counted = calls_.admit(query.user);
  Bytes roster = plan_query(query, datasets_.resolve(query.dataset, query.snapshot))
                     .roster(wanted, {.abandoned = abandoned}, cache_);
  ++given_;
  return roster;
}

}  // namespace corrow
