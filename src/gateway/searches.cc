#include "gateway/searches.h"

#include <algorithm>
#include <charconv>

#include "gateway/scatter.h"
#include "gateway/slice_job.h"

namespace corrow {
namespace {

// The rows that a gateway asks for ahead of its readers: for all searches together, and for one.
constexpr size_t kAllWindowsBytes = 128 << 20;
constexpr size_t kMostWindowBytes = 32 << 20;
constexpr size_t kBatchBytes = 2 << 20;

std::string to_text(Cursor cursor) { return std::format("{}.{}", cursor.prompt, cursor.delayed); }

Cursor parse_cursor(const std::string& text) {
  Cursor cursor;
  const char* end = text.data() + text.size();
  const char* dot = std::from_chars(text.data(), end, cursor.prompt).ptr;
  if (dot != end) std::from_chars(dot + 1, end, cursor.delayed);
  if (to_text(cursor) != text) fail(Fault::kInput, "cursor: '{}' is not one that a search returned", text);
  return cursor;
}

class SearchDownload : public Download {
 public:
  SearchDownload(Query query, const std::shared_ptr<const Timeline>& timeline, const Json& request,
                 Cursor from, Peers& peers, ObjectReader& reader, Admission& admission)
      : admission_(admission),
        ticket_(admission.admit(query.user)),
        snapshot_(timeline->snapshot),
        search_(request, timeline),
        scatter_(std::move(query), timeline, search_.schema(), search_.slices(from), peers, reader) {}

  std::optional<Batch> next() override {
    if (done_) return std::nullopt;
    if (ticket_->cancel.stop_requested()) fail(Fault::kConflict, "the search was cancelled");
    // The first batch goes out at once: it pins the snapshot, and shows the client that this node is alive.
    const Duration wait = std::exchange(started_, true) ? kHeartbeat : 0s;
    scatter_.advance(std::min(kAllWindowsBytes / admission_.count(), kMostWindowBytes), Clock::now() + wait);

    Ledger& ledger = scatter_.ledger();
    Batch batch{.table = ledger.take(search_.schema(), wait == 0s ? 0 : kBatchBytes)};
    batch.note = {{"snapshot", snapshot_}, {"cursor", to_text(ledger.cursor())}};
    if (wait != 0s && ledger.complete()) {
      batch.note["done"] = done_ = true;
      batch.note["report"] = search_.report(ledger.tally());
    }
    return batch;
  }

 private:
  const Admission& admission_;
  const Admission::Ticket ticket_;
  const std::string snapshot_;
  const Search search_;
  Scatter scatter_;
  bool started_ = false;
  bool done_ = false;
};

}  // namespace

Searches::Searches(Datasets& datasets, ObjectReader& reader, SegmentCache& cache, Peers& peers, Seal seal,
                   unsigned cores, Counters& counters)
    : datasets_(datasets),
      reader_(reader),
      cache_(cache),
      peers_(peers),
      seal_(seal),
      searches_(counters["searches"]),
      slice_calls_(counters["slice_calls"]),
      scheduler_(cores) {
  peers.serve(std::string(kSliceMethod), std::bind_front(&Searches::work, this));
}

void Searches::add_operations(Api& api) {
  api.downloads["search"] = {Role::kRead, std::bind_front(&Searches::start, this)};
}

std::unique_ptr<Download> Searches::start(const Caller& caller, Json request) {
  ++searches_;
  const std::string dataset = request.value("dataset", "main");
  const std::string snapshot = request.value("snapshot", "latest");
  auto timeline = datasets_.resolve(dataset, snapshot);

  // A tally can't be resumed, since it covers slices beyond the cursor.
  Cursor from;
  if (request.contains("cursor") && !request["cursor"].is_null() &&
      request.value("output", "rows") == "rows") {
    if (snapshot == "latest") fail(Fault::kInput, "cursor: name the snapshot that came with it");
    from = parse_cursor(request["cursor"]);
  }
  Query query{caller.user, dataset, timeline->snapshot, request.dump()};
  return std::make_unique<SearchDownload>(std::move(query), timeline, request, from, peers_, reader_,
                                          admission_);
}

Bytes Searches::work(const Bytes& request, const std::stop_token& abandoned) {
  ++slice_calls_;
  const SliceCall call = decode_call(request);
  auto timeline = datasets_.resolve(call.query.dataset, call.query.snapshot);
  const Search search(Json::parse(call.query.request), timeline);
  SliceReply reply = run_slices(call, search, *timeline, cache_, scheduler_, abandoned);
  seal_.apply(reply.rows);
  return encode(std::move(reply));
}

}  // namespace corrow
