#include "gateway/searches.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <future>

#include "base/meter.h"
#include "branch.pb.h"
#include "gateway/grid.h"
#include "gateway/inquiries.h"
#include "gateway/scatter.h"
#include "index/joined.h"
#include "live_time/inquiry.h"
#include "live_time/steps.h"
#include "membership/upgrade.h"
#include "search/spec/entry.h"
#include "search/spec/implied_vetoes.h"
#include "search/spec/scope.h"
#include "search/spec/shifts.h"

namespace corrow {
namespace {

// The rows that a gateway asks for ahead of a reader, as its memory allows. It may come to hold three
// windows.
constexpr size_t kLeastWindowBytes = 256 << 10, kMostWindowBytes = 32 << 20, kWindowsHeld = 3;
constexpr size_t kBatchBytes = 2 << 20;
// One is being made, one is being sent, and that is also encrypted.
constexpr size_t kBatchesHeld = 3;
// A bin takes 8 in the tally, and the rest in replies, in the report and in its text.
constexpr size_t kBytesPerBin = 64;
constexpr size_t kBytesPerSlice = 128;
// Most searches are planned sooner, and then need no sign of life before their first batch.
constexpr Duration kQuickPlanning = 20ms;
// With more calls than this, branches save more than their round trip costs. See
// journal/decisions/spreading.md.
constexpr size_t kMostDirectCalls = 24;
// A connection that a node's restart has ended is made again within this time, and not by a search.
constexpr Duration kGreetingPeriod = 10s;
// The times that a search waits for a node to take up a message, by way of a head and back.
constexpr int kHops = 4;
constexpr size_t kShortTable = 64;  // Runs.

std::string to_text(Cursor cursor) { return std::format("{}.{}", cursor.prompt, cursor.delayed); }

Cursor parse_cursor(const std::string& text) {
  Cursor cursor;
  const char* end = text.data() + text.size();
  const char* dot = std::from_chars(text.data(), end, cursor.prompt).ptr;
  if (dot != end) std::from_chars(dot + 1, end, cursor.delayed);
  if (to_text(cursor) != text) fail(Fault::kInput, "cursor: '{}' is not one that a search returned", text);
  return cursor;
}

bool gives_rows(const Json& request) { return request.value("output", "rows") == "rows"; }

// Another output would answer as if they were not there. The search's reader sees to `per`.
void refuse_idle_options(const Json& request) {
  const std::string output = request.value("output", "rows");
  const SpecEntry options = SpecEntry(request, "")["options"];
  const auto refuse = [&](std::initializer_list<const char*> keys, std::string_view outputs) {
    for (const char* key : keys)
      if (options[key].given()) options[key].refuse(std::format("this goes only with {}.", outputs));
  };
  if (output != "histogram") refuse({"axes", "weight"}, "a histogram");
  if (output != "live_time" && output != "rates")
    refuse({"probes", "seed", "dt", "volume", "efficiency"}, "live time or rates");
  if (output != "rates" && output != "histogram") refuse({"by"}, "rates or a histogram");
}

bool has_no_columns(std::string_view output) {
  return is_inquiry(output) ||
         std::ranges::contains(std::array<std::string_view, 4>{"count", "cut_flow", "histogram", "explain"},
                               output);
}

Json note_at(const Timeline& timeline, Cursor cursor) {
  Json note = {{"snapshot", timeline.snapshot}, {"cursor", to_text(cursor)}};
  if (timeline.joined) note["friends"] = timeline.joined->friends();
  return note;
}

// It leaves out what differs between two tries at one search.
uint64_t shape_of(const Json& request) {
  std::string text;
  for (const char* key : {"output", "skims", "search", "sweep"}) {
    if (!request.contains(key)) continue;
    for (const auto& [name, part] : request[key].items())
      text += name + (name == "tables" || name == "quality" ? "" : part.dump());
  }
  return shape_of_text(text);
}

// The part of a result that a request asks for.
struct Stretch {
  Cursor from;
  uint64_t until = 0;  // A prompt row.
  double density = 0;
};

Stretch parse_stretch(const Json& request, uint64_t rows) {
  auto has = [&](const char* key) { return request.contains(key) && !request[key].is_null(); };
  Stretch stretch{.until = rows};
  if (!gives_rows(request)) {
    // Released clients ask for `explain` with the cursor that their rows have reached.
    const bool starts_later =
        has("cursor") && request["output"] != "explain" && parse_cursor(request["cursor"]) != Cursor{};
    if (starts_later || has("until")) {
      fail(Fault::kInput,
           "{}: only rows can be split or resumed. Leave it out, and split other outputs by the search's "
           "`runs` or `times`",
           starts_later ? "cursor" : "until");
    }
    return stretch;
  }
  if (has("cursor")) {
    if (request.value("snapshot", "latest") == "latest")
      fail(Fault::kInput, "cursor: name the snapshot that came with it");
    stretch.from = parse_cursor(request["cursor"]);
  }
  if (has("until")) {
    if (!request["until"].is_number_unsigned() || request["until"] < stretch.from.prompt)
      fail(Fault::kInput, "until: it must be a row number, and not before the cursor's");
    stretch.until = std::min(request["until"].get<uint64_t>(), rows);
  }
  if (has("density")) stretch.density = std::clamp<double>(request["density"].get<double>(), 0, kBatchBytes);
  return stretch;
}

}  // namespace

class Searches::Result : public Download {
 public:
  // Make it while working for `planned`.
  Result(Searches& owner, std::shared_ptr<Meter::Share> planned, std::function<bool()> gone, Query query,
         std::shared_ptr<const Timeline> timeline, Json request, Stretch stretch,
         Admission::Ticket unanswered, Admission::Ticket ticket)
      : owner_(owner),
        planned_(std::move(planned)),
        gone_(std::move(gone)),
        query_(std::move(query)),
        timeline_(std::move(timeline)),
        stretch_(stretch),
        gives_rows_(gives_rows(request)),
        search_(owner.plans_.begin(query_, request, timeline_)),
        unanswered_(std::move(unanswered)),
        ticket_(std::move(ticket)) {
    set_request(std::move(request));
    look_at_meter();
    gathered_.resize(kBytesPerBin * search_->bins());
  }

  std::optional<Batch> next() override {
    if (done_) return std::nullopt;
    // The first batch goes out before any work: it pins the snapshot, and shows the client that this node is
    // alive.
    if (!std::exchange(started_, true)) {
      Batch first = batch(Table::zeros(search_->schema()), stretch_.from);
      first.note["id"] = ticket_->id;
      if (owner_.probation_.holds(owner_.context_.peers.self())) first.note["slow"] = true;
      return first;
    }
    const Clock::time_point until = Clock::now() + kHeartbeat;
    const std::lock_guard lock(mutex_);
    const Meter::Work work(*planned_->meter());
    // Failing would wait for a running check in silence, and so send the client to another node.
    if (!check_.valid()) planned_->meter()->require_wanted();

    if (!scatter_) {
      if (!is_checked(until)) return batch(Table::zeros(search_->schema()), stretch_.from);
      scatter();
    }
    const size_t window = take_window();
    scatter_->advance(window, until, gone_);
    Ledger& ledger = scatter_->ledger();
    search_->check_so_far(ledger.tally());
    Table rows = ledger.take(search_->schema(), std::min(window, kBatchBytes));
    batch_bytes_ = std::max(rows.bytes(), batch_bytes_ / 4 * 3);
    // A tally can't be resumed, since it covers slices beyond the ledger's cursor.
    Batch next = batch(std::move(rows), gives_rows_ ? ledger.cursor() : Cursor{});
    if (next.table.rows > 0) next.note["end"] = end_;
    next.note["progress"] = ledger.complete() ? 1.0 : std::min(1.0, 1.0 * ledger.rows_done() / rows_to_do_);
    next.note["cost"] = scatter_->cost().json();
    if (scatter_->is_stalled()) next.note["stalled"] = true;
    if (next.table.rows > 0 || ledger.complete() || scatter_->is_dear()) unanswered_.reset();
    if (!ledger.complete()) return next;
    if (spdlog::should_log(spdlog::level::debug)) {
      spdlog::debug("search of {:.1f} ms: planned in {:.1f}, {}", (Clock::now() - began_) / 1.0ms,
                    planned_in_ / 1.0ms, scatter_->account());
    }
    next.note["done"] = done_ = true;
    const Meter::Work reporting(gathered_);  // It may have more bins than the plan could tell.
    next.note["report"] = search_->report(ledger.tally());
    look_at_meter();
    return next;
  }

 private:
  size_t take_window() {
    if (search_->schema().empty()) return kMostWindowBytes;
    const size_t held = scatter_->ledger().held_bytes(), most = kWindowsHeld * kMostWindowBytes;
    const size_t spare = rows_.resize(held + kBatchesHeld * batch_bytes_, most - std::min(most, held));
    return std::clamp((held + spare) / kWindowsHeld, kLeastWindowBytes, kMostWindowBytes);
  }

  // A reader that has stalled asks for no next batch, which would end the calls.
  void end_calls() {
    const std::lock_guard lock(mutex_);
    scatter_.reset();
  }

  // Of long lists, each node hears only what its slices need.
  void set_request(Json request) {
    query_.request = request.dump();
    const Search::PutTables put_tables = search_->take_tables(request, kShortTable);
    const bool has_long_scope = search_->has_long_scope();
    if (!put_tables && !has_long_scope) return;
    if (has_long_scope) search_->take_scope(request);
    std::string text = request.dump();
    // Each call then has a text of its own, while the whole request is held once for all.
    const size_t copies = text.size() * owner_.context_.roster()->nodes.size();
    if (copies > query_.request.size() + kMostWindowBytes) return;
    texts_.resize(copies + std::exchange(query_.request, {}).size());
    if (has_long_scope) {
      query_.request_for = [this, put_tables, rest = std::make_shared<Json>(std::move(request))](
                               std::span<const Slice> slices) {
        Json narrowed = *rest;
        narrowed.update(search_->scope_of(slices), /*merge_objects=*/true);
        return put_tables ? put_tables(narrowed.dump(), slices) : narrowed.dump();
      };
    } else {
      query_.request_for = std::bind_front(put_tables, std::move(text));
    }
  }

  // For a friend, whole versions of runs may have to be compared. The client must hear from us meanwhile.
  bool is_checked(Clock::time_point until) {
    const auto check_rows = [this] { search_->check_sample(owner_.cache_); };
    if (timeline_->joined && !timeline_->joined->admits_all()) {
      if (!check_.valid()) check_ = std::async(std::launch::async, check_rows);
      if (check_.wait_until(until) != std::future_status::ready) return false;
      planned_->meter()->require_wanted();
      check_.get();
    } else if (stretch_.from == Cursor{}) {
      check_rows();
    }
    return true;
  }

  void scatter() {
    std::vector<Slice> slices = search_->slices(stretch_.from);
    std::erase_if(slices, [&](const Slice& slice) { return slice.from.prompt >= stretch_.until; });
    if (!slices.empty()) end_ = slices.back().end = std::min(slices.back().end, stretch_.until);
    for (const Slice& slice : slices) rows_to_do_ += slice.end - slice.from.prompt;
    gathered_.resize(gathered_.bytes() + kBytesPerSlice * slices.size() + query_.request.size());
    scatter_.emplace(std::move(query_), timeline_, search_->schema(), slices,
                     Ledger(stretch_.until, stretch_.density), owner_.context_);
    planned_in_ = Clock::now() - began_;
  }

  Batch batch(Table rows, Cursor cursor) const {
    return {.table = std::move(rows), .note = note_at(*timeline_, cursor)};
  }

  const Clock::time_point began_ = Clock::now();
  Duration planned_in_{};
  Searches& owner_;
  const std::shared_ptr<Meter::Share> planned_;
  Meter::Share texts_{planned_->meter()};     // Of the calls, if each has its own.
  Meter::Share gathered_{planned_->meter()};  // The calls and their tallies.
  Meter::Share rows_{planned_->meter()};
  const std::function<bool()> gone_;
  Query query_;
  const std::shared_ptr<const Timeline> timeline_;
  const Stretch stretch_;
  const bool gives_rows_;
  const std::shared_ptr<const Search> search_;
  Admission::Ticket unanswered_;
  const Admission::Ticket ticket_;
  std::mutex mutex_;  // For `scatter_`.
  std::optional<Scatter> scatter_;
  uint64_t end_ = 0;  // Of the last slice.
  uint64_t rows_to_do_ = 0;
  size_t batch_bytes_ = 0;  // About the largest of the last few.
  bool started_ = false;
  bool done_ = false;
  // These come last, since other threads use the rest for them.
  std::future<void> check_;
  std::stop_callback<std::function<void()>> on_cancel_{ticket_->cancel.get_token(), [this] { end_calls(); }};
};

Searches::Searches(const Catalog& catalog, Datasets& datasets, ObjectReader& reader, Peers& peers,
                   RosterNow roster, const Worker& worker, Counters& counters)
    : catalog_(catalog),
      datasets_(datasets),
      cache_(worker.cache()),
      plans_(worker.plans()),
      probation_(peers, roster, counters),
      paces_([this, &worker, self = peers.self()] { return probation_.holds(self) ? Pace() : worker.pace(); },
             [this](const Paces::Costs& costs) {
               proto::Costs news;
               news.mutable_by_node()->Assign(costs.begin(), costs.end());
               costs_.tell_all(news.SerializeAsString());
             }),
      costs_(peers, roster, "costs",
             [this](const Bytes& bytes) {
               proto::Costs news;
               check(news.ParseFromString(bytes), "the nodes' costs parse");
               paces_.adopt({std::from_range, news.by_node()});
               return true;
             }),
      lag_(peers.self(), peers.unjudged()),
      door_(peers.health(), worker.backlog(), worker.line(), counters["searches_refused"]),
      branches_(peers.self(), peers.unjudged(), counters),
      counts_(counters),
      context_{.peers = peers,
               .reader = reader,
               .roster = std::move(roster),
               .paces = paces_,
               .probation = probation_,
               .forecast = worker.forecast(),
               .branches = branches_,
               .allowance = allowance_,
               .counts = counts_,
               .most_direct = kMostDirectCalls,
               .stretch = std::bind_front(&Worker::most_stretch, &worker),
               .join_line = std::bind_front(&Door::join_line, &door_)},
      searches_(counters["searches"]),
      greeter_(run_periodically("greeting", 1s, std::bind_front(&Searches::greet_neighbours, this))),
      gauge_(
          run_periodically("gauging the pace", 1s,
                           [&worker, &stretch = counters["search_stretch_percent"]](const std::stop_token&) {
                             stretch = std::lround(100 * (worker.stretch() - 1));
                           })) {}

// Most gateways have few searches, and each would else begin with dozens of handshakes.
void Searches::greet_neighbours(const std::stop_token& stop) {
  const auto roster = context_.roster();
  if (roster->nodes.size() <= kMostDirectCalls) return;
  std::vector<NodeId> others = roster->others_up(context_.peers.self());
  std::ranges::sort(others);
  const std::vector<NodeId> neighbours = Grid(context_.peers.self(), roster->nodes.size()).neighbours(others);
  for (const NodeId node : neighbours) {
    context_.peers.unjudged().call(node, Peers::kPingMethod, {}, kGreetingPeriod, stop, [](const Reply&) {});
    if (!sleep_for(kGreetingPeriod / neighbours.size(), stop)) return;
  }
}

Admission::Ticket Searches::let_in(const std::string& user, uint64_t shape,
                                   const std::function<std::vector<Holders>()>& holders) {
  const Duration size = context_.forecast.size(user, shape);
  if (is_dear(size)) return door_.join_line(user), nullptr;
  const Duration on_the_way = probation_.holds(context_.peers.self()) ? 0s : kHops * lag_.measure();
  context_.peers.health().excuse_silence(2 * on_the_way);
  auto outlooks = paces_.outlook_of_new(user, lane_of(size), *context_.roster());
  for (Paces::Outlook& outlook : outlooks) outlook.wait += on_the_way;
  return door_.let_in(user, duration_cast<Duration>(size * paces_.own_stretch()), outlooks, holders);
}

std::vector<Holders> Searches::holders_of(const Json& request,
                                          const std::shared_ptr<const Timeline>& timeline) {
  std::set<uint64_t> volumes;
  for (const Slice& slice : plan_search(request, timeline).slices({}))
    volumes.insert(timeline->segments[timeline->segment_of(slice.from.prompt)].stored.footer.volume);
  return context_.reader.holders(std::vector(std::from_range, volumes));
}

void Searches::add_operations(Api& api) {
  api.downloads["search"] = {Role::kRead, std::bind_front(&Searches::start, this)};
}

std::unique_ptr<Download> Searches::start(const Caller& caller, const Json& asked) {
  const std::shared_ptr<Meter> meter = meter_of(caller);
  const auto planned = std::make_shared<Meter::Share>(meter);
  Json sign_of_life;
  const Meter::Work work(*planned, [&, next = Clock::now() + kQuickPlanning]() mutable {
    if (sign_of_life.is_null() || Clock::now() < next) return;
    caller.announce(sign_of_life);
    next = Clock::now() + kHeartbeat;
  });
  Json request = asked;
  refuse_idle_options(request);
  const uint64_t shape = shape_of(request);
  const std::string output = request.value("output", "rows");
  Query query{.user = caller.user, .dataset = request.value("dataset", "main"), .shape = shape};
  std::shared_ptr<const Timeline> timeline;
  // Most refusals must come before this, which may ask the catalog.
  auto resolve = [&] {
    if (timeline) return;
    {
      const Meter::Work for_all_searches;
      timeline = datasets_.resolve_search(request);
    }
    request.erase(kVariantsKey);
    refuse_unclear_starts(request, *timeline);
    condense_shifts(request);
    mark_by_class(request, *timeline);
    query.snapshot = timeline->snapshot + (timeline->joined ? timeline->joined->name() : "");
    request[kLevelKey] = query.level = level_in_force(catalog_.view());
  };
  auto holders = [&] {
    return is_inquiry(output) ? std::vector<Holders>() : (resolve(), holders_of(request, timeline));
  };
  // A resumed search has work to lose, so only new ones are turned away.
  Admission::Ticket unanswered = request.contains("cursor") ? nullptr : let_in(caller.user, shape, holders);
  ++searches_;
  resolve();
  const Stretch stretch = parse_stretch(request, timeline->rows());
  const Admission::Ticket ticket = admission_.admit(caller.user);
  meter->cancel_by(ticket->cancel);
  // The stream begins with its columns, which for rows are known only from the plan.
  if (has_no_columns(output)) {
    sign_of_life = note_at(*timeline, {});
    sign_of_life["id"] = ticket->id;
  }
  auto plan = [=, this, gone = caller.gone](std::shared_ptr<Meter::Share> share, Json own) {
    return std::make_unique<Result>(*this, std::move(share), gone, query, timeline, std::move(own), stretch,
                                    unanswered, ticket);
  };
  if (!is_inquiry(output)) return plan(planned, std::move(request));
  auto start_step = [plan, meter](const Json& step) {
    const auto share = std::make_shared<Meter::Share>(meter);
    const Meter::Work planning(*share);
    return plan(share, step);
  };
  return inquiry_download(std::move(request), timeline, ticket, planned, start_step);
}

}  // namespace corrow
