#include "relay/relay.h"

#include "catalog/urgent.h"

namespace corrow::relay {
namespace {

[[noreturn]] void fail_behind() { fail(Fault::kRetry, "a voter's copy of the catalog is behind"); }
[[noreturn]] void fail_busy() { fail(Fault::kRetry, "a voter has too many calls under way"); }

}  // namespace

Relay::Relay(Upstream& upstream, Catalog& catalog, Guide& guide, Transport& transport)
    : upstream_(upstream), catalog_(catalog), guide_(guide) {
  transport.serve(std::string(kMethod), std::bind_front(&Relay::answer, this));
}

Bytes Relay::answer(const Bytes& encoded, const std::stop_token& abandoned) {
  wire::Request request;
  check(request.ParseFromString(encoded), "a request to a relay parses");
  if (!guide_.relays().empty()) fail(Fault::kRetry, "a former voter was asked");
  require_same_history(request);
  std::optional<Urgent> urgent;
  if (request.urgent()) urgent.emplace();
  const auto place = (urgent ? urgent_calls_ : bulk_calls_).enter({}, abandoned);
  if (!place) fail_busy();
  switch (request.kind()) {
    case wire::Request::FOLLOW:
      return follow(request.after(), abandoned).SerializeAsString();
    case wire::Request::SYNC:
      return report(upstream_.revision(abandoned), request, abandoned).SerializeAsString();
    case wire::Request::COMMIT:
      return report(commit(request, abandoned), request, abandoned).SerializeAsString();
    case wire::Request::LIST:
      return list(request, abandoned).SerializeAsString();
    default:
      fail(Fault::kRetry, "a voter does not know this kind of request");
  }
}

void Relay::require_same_history(const wire::Request& request) {
  const History theirs{
      request.origin(), {std::from_range, request.known_breaks()}, {std::from_range, request.shown_breaks()}};
  if (!guide_.history().is_same_as(theirs))
    fail(Fault::kRetry, "this is not the catalog that the node started with; after a restore, restart it");
}

void Relay::catch_up(Kv::Revision revision, const std::stop_token& abandoned) {
  if (!upstream_.log().reaches(revision, kLongestHold, abandoned)) fail_behind();
}

wire::Answer Relay::follow(Kv::Revision after, const std::stop_token& abandoned) {
  // To a relay that is cut off, the catalog looks quiet too.
  if (!upstream_.log().reaches(after + 1, kLongestHold, abandoned))
    catch_up(upstream_.recent_revision(kLongestHold, abandoned), abandoned);
  wire::Answer answer;
  if (!upstream_.log().read(after, answer)) fail(Fault::kMissing, "a voter no longer has those commits");
  return answer;
}

// The caller will wait for its copy to show the revision, so the commits go along.
wire::Answer Relay::report(std::optional<Kv::Revision> revision, const wire::Request& request,
                           const std::stop_token& abandoned) {
  wire::Answer answer;
  if (revision) {
    catch_up(*revision, abandoned);
    answer.set_revision(*revision);
  }
  if (request.has_after()) upstream_.log().read(request.after(), answer);
  return answer;
}

std::optional<Kv::Revision> Relay::commit(const wire::Request& request, const std::stop_token& abandoned) {
  std::vector<Kv::Guard> guards;
  for (const auto& guard : request.guards()) guards.push_back({guard.key(), guard.changed()});
  return upstream_.commit(guards, decode(request.changes()), abandoned, [&] {
    const CatalogView view = catalog_.view();
    const auto is_broken = [&](const Kv::Guard& guard) {
      const Record* record = view.find(guard.key);
      return (record ? record->changed() : 0) != guard.changed;
    };
    return request.has_after() && view.revision() >= request.after() &&
           std::ranges::any_of(guards, is_broken);
  });
}

wire::Answer Relay::list(const wire::Request& request, const std::stop_token& abandoned) {
  const Kv::Revision least = request.has_after() ? request.after() : upstream_.revision(abandoned);
  if (!catalog_.wait_past(least - 1, Clock::now() + kLongestHold)) fail_behind();
  const auto turn = pages_.enter(kLongestHold, abandoned);
  if (!turn) fail_busy();
  wire::Answer page;
  const CatalogView view = catalog_.view();
  page.set_revision(view.revision());
  for (const auto& record : view.from(request.first_key())) {
    page.set_more(page.entries().size() >= kAnswerBytes);
    if (page.more()) break;
    page.mutable_entries()->append(record->key()).append(record->value());
    page.add_key_sizes(record->key().size());
    page.add_value_sizes(record->value().size());
    page.add_changed(record->changed());
  }
  return page;
}

}  // namespace corrow::relay
