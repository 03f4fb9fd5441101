#include "writing/present.h"

#include "snapshots/request.h"
#include "snapshots/write_limits.h"

namespace corrow::dataset {
namespace {

constexpr Nanos kRecent = 24h / 1ns;

bool is_near(Nanos end, Nanos known) { return end <= kLongestLead || end - kLongestLead <= known; }

std::chrono::sys_seconds date_of(Nanos time) {
  return std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(time)));
}

// Whether the nodes themselves have once agreed on a later time.
bool clocks_went_back(const CatalogView& view, Nanos now) {
  bool went_back = false;
  view.scan<pb::Head>(key::kHeads, [&](const std::string& head, const auto&) {
    view.scan<pb::Change>(key::changes(head.substr(key::kHeads.size())),
                          [&](const auto&, const auto& change) {
                            went_back |= change->time_is_agreed() && !is_near(change->time(), now);
                          });
  });
  return went_back;
}

}  // namespace

Present::Present(const Json& request, uint64_t writer)
    : dataset_(dataset_of(request)),
      writer_(writer),
      future_is_meant_(flag_of(request, "future")),
      client_clock_(optional_time_of(request, "clock")) {}

Nanos Present::client_now() const {
  const Nanos passed = (Clock::now() - arrived_) / 1ns;
  return std::min(*client_clock_, INT64_MAX - passed) + passed;
}

void Present::note_if_agreed(const Context& context, Nanos now) const {
  if (client_clock_ && is_near(client_now(), now) && is_near(now, client_now()))
    context.writer_clocks.note(dataset_, writer_, client_now());
}

// The client is ahead of most nodes. Either may be wrong, and only an earlier clock can tell.
bool Present::believes_client(const Context& context, Nanos end, Nanos now) const {
  const auto ask = [&](const std::string& dataset) {
    return std::max(context.writer_clocks.latest(dataset, writer_),
                    context.options.writers_clock(dataset, writer_));
  };
  std::optional<Nanos> known = ask(dataset_);
  // Without one a load is refused, since it can be repeated. A detector's events can't wait.
  if (!known) known = writer_ != 0 ? client_now() : ask("");
  if (!known && clocks_went_back(context.catalog.view(), now)) known = client_now();
  if (known && is_near(client_now(), *known)) context.writer_clocks.note(dataset_, writer_, client_now());
  return known && is_near(end, *known);
}

void Present::refuse_future(const Context& context, uint32_t run, Nanos end, Nanos watermark) const {
  // A load may come from this node's own machine, so a recent one asks the others. A live writer can't wait
  // for a silent node, and hundreds of loaders of old runs should not each call every node.
  const bool is_live = writer_ != 0;
  if (is_live) note_if_agreed(context, wall_clock());
  if (future_is_meant_ || end <= watermark) return;
  // The clocks may have been set back since they were asked.
  if (end <= context.last_present && end <= wall_clock()) return;
  const bool is_clients_present = client_clock_ && is_near(end, *client_clock_);
  if (is_clients_present && is_near(end, wall_clock() - (is_live ? 0 : kRecent))) return;
  if (const auto known = context.writer_clocks.latest(dataset_, writer_);
      is_clients_present && known && is_near(client_now(), *known))
    return context.writer_clocks.note(dataset_, writer_, client_now());
  const Nanos now = context.options.cluster_clock();
  context.last_present = now;
  note_if_agreed(context, now);
  if (is_near(end, now) || (is_clients_present && believes_client(context, end, now))) return;
  fail(Fault::kInput,
       "run {} reaches {:%F %R} UTC, which is in the future: it is now {:%F %R} UTC. Its dataset could take "
       "no live events before then; check the time zone, unit and epoch of the times, or if they are meant, "
       "give "
       "'future' (--future){}",
       run, date_of(end), date_of(now),
       is_clients_present ? ". This client's clock is ahead of the nodes': set whichever is wrong" : "");
}

void Present::refuse_future_step(const Context& context, uint32_t run, Nanos end,
                                 std::optional<Nanos> watermark) const {
  // One that shows no clock may take short steps, but not those that would take it ahead of this node's.
  if (!client_clock_ && watermark && is_near(end, *watermark) &&
      is_near(end, wall_clock()) == is_near(*watermark, wall_clock()))
    return;
  refuse_future(context, run, end, kNoWatermark);
}

}  // namespace corrow::dataset
