#include "worker/slice_call.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/plain.h"
#include "index/column_codec.h"
#include "worker.pb.h"

namespace corrow {
namespace {

// Far above any call's budget. Packed rows may take no bytes at all, so a reply's length is no bound.
constexpr size_t kMostRowsBytes = 1 << 30;
// An EffortReply is the bytes of its work, some unused ones, a Pace, and one of these.
constexpr char kBusyMark = 'B';
constexpr char kIdleMark = 'I';
constexpr size_t kUnusedBytes = 4;

proto::SliceCall to_message(const Query& query) {
  proto::SliceCall message;
  message.set_user(query.user);
  message.set_dataset(query.dataset);
  message.set_snapshot(query.snapshot);
  message.set_request(query.request);
  message.set_level(query.level);
  message.set_is_after_070(true);
  message.set_shape(query.shape);
  message.set_search_id(query.id);
  return message;
}

// Of a SliceReply or an EffortReply.
proto::Pace pace_of(const auto& reply) {
  const DiskWork& disk = reply.disk;
  const Pace& pace = reply.pace;
  proto::Pace message;
  message.set_size_ns(reply.size / 1ns);
  message.set_disk_delivered_ns(disk.delivered / 1ns);
  message.set_disk_slowness(disk.slowness);
  message.set_stretch(pace.stretch);
  for (const Duration wait : pace.waits) message.add_waits_ms(wait / 1ms);
  return message;
}

void take_pace(const proto::Pace& message, auto& reply) {
  Pace& pace = reply.pace;
  reply.size = message.size_ns() * 1ns;
  reply.disk = {message.disk_delivered_ns() * 1ns, std::max(1.0F, message.disk_slowness())};
  pace.stretch = std::max(1.0F, message.stretch());
  // Release 0.9.0 has fewer lanes.
  for (int lane = 0; std::cmp_less(lane, kLanes) && !message.waits_ms().empty(); ++lane)
    pace.waits[lane] = message.waits_ms(std::min(lane, message.waits_ms_size() - 1)) * 1ms;
}

Bytes unpacked(Bytes piece, Type type, size_t rows) {
  if (piece.size() == rows * width(type)) return piece;
  Buffer padded(piece.size());
  piece.copy(padded.as<char>().data(), piece.size());
  const Buffer values = decode_piece(type, rows, std::move(padded));
  return {values.data(), values.size()};
}

}  // namespace

SliceReply handed_back(const SliceCall& call, DiskWork disk) {
  SliceReply reply{.disk = disk};
  for (const Slice& slice : call.slices) reply.spans.push_back({slice.from});
  return reply;
}

bool is_finished(const SliceReply& reply) {
  return std::ranges::all_of(reply.spans, [](const Span& span) { return span.rows.has_value(); });
}

void leave_out_empty(SliceReply& reply, std::span<const Slice> slices) {
  std::vector<Span> kept;
  auto first = reply.spans.begin();
  for (const Slice& slice : slices) {
    const auto end = std::find_if(first, reply.spans.end(),
                                  [&](const Span& span) { return span.from.prompt >= slice.end; });
    if (first != end && std::all_of(first, end, [](const Span& span) { return span.rows == 0U; })) {
      ++reply.left_out;
    } else {
      kept.insert(kept.end(), first, end);
    }
    first = end;
  }
  reply.spans = std::move(kept);
}

Bytes encode(const Query& query) { return to_message(query).SerializeAsString(); }

Bytes encode(const SliceCall& call) {
  proto::SliceCall message = to_message(call.query);
  message.set_id(call.id);
  message.set_age_ns((Clock::now() - call.rank.began) / 1ns);
  message.set_long_running(is_dear(call.rank.size));
  message.set_size_ns(call.rank.size / 1ns);
  message.set_share(call.share);
  message.set_place_ns(call.rank.place / 1ns);
  message.set_may_decline(call.may_decline);
  message.set_may_leave_out(call.may_leave_out);
  message.mutable_slices()->Reserve(3 * call.slices.size());
  message.set_byte_budget(call.byte_budget);
  message.set_work_before_ns(call.work_before / 1ns);
  message.set_stretch(call.stretch);
  if (call.most_slowness < kAnySlowness) message.set_most_slowness(call.most_slowness);
  for (const Slice& slice : call.slices) {
    for (uint64_t number : {slice.from.prompt, slice.from.delayed, slice.end}) message.add_slices(number);
  }
  return message.SerializeAsString();
}

SliceCall decode_call(const Bytes& bytes) {
  proto::SliceCall message;
  check(message.ParseFromString(bytes) && message.slices_size() % 3 == 0, "a slice call parses");
  const auto level = static_cast<Level>(message.level());
  if (!this_release().works_at(level))
    fail(Fault::kRetry, "release {} can't plan a search at level {}", this_release().name, level);
  SliceCall call{.query = {message.user(), message.dataset(), message.snapshot(), message.request(), level,
                           message.shape(), message.search_id()},
                 .id = message.id(),
                 .rank = {message.size_ns() * 1ns, Clock::now() - message.age_ns() * 1ns},
                 .has_size = message.has_size_ns() || message.long_running(),
                 .may_decline = message.may_decline(),
                 .may_leave_out = message.may_leave_out(),
                 .byte_budget = message.byte_budget(),
                 .work_before = message.work_before_ns() * 1ns,
                 .stretch = std::max(1.0F, message.stretch())};
  if (message.has_size_ns()) {
    call.rank.place = message.place_ns() * 1ns;
    call.share = message.share();
  } else {
    call.share = call.work_before == 0s ? 1 : 0;
    call.rank.place -= message.age_ns() * 1ns;
    if (message.long_running()) call.rank.size = ranked_size(Duration::max(), call.work_before / 16);
  }
  if (message.has_most_slowness()) call.most_slowness = message.most_slowness();
  for (int i = 0; i < message.slices_size(); i += 3) {
    call.slices.push_back({{message.slices(i), message.slices(i + 1)}, message.slices(i + 2)});
  }
  return call;
}

Bytes encode(SliceReply reply) {
  proto::SliceReply message;
  message.set_left_out(reply.left_out);
  message.set_work_ns(reply.work / 1ns);
  message.set_busy(reply.busy);
  message.set_declined(reply.declined);
  *message.mutable_pace() = pace_of(reply);
  for (const Span& span : reply.spans) {
    for (uint64_t number : {span.from.prompt, span.from.delayed, span.rows ? *span.rows + 1 : 0})
      message.add_spans(number);
  }
  for (uint64_t last = 0; const auto& [key, count] : reply.tally) {
    message.add_tally(static_cast<int64_t>(key - std::exchange(last, key)));
    message.add_tally(count);
  }
  for (Column& column : reply.rows.columns) {
    proto::SliceReply::Column& sent = *message.add_columns();
    if (reply.rows.rows > 0) encode_piece(column.field.type, column.data, *sent.mutable_data());
    sent.set_valid(std::move(column.valid));
  }
  return message.SerializeAsString();
}

SliceReply decode_reply(const Bytes& bytes, const Schema& schema) {
  proto::SliceReply message;
  check(message.ParseFromString(bytes) && message.spans_size() % 3 == 0 && message.tally_size() % 2 == 0,
        "a slice reply parses");
  SliceReply reply{.left_out = message.left_out(),
                   .rows = Table::zeros(schema),
                   .work = message.work_ns() * 1ns,
                   .busy = message.busy(),
                   .declined = message.declined()};
  take_pace(message.pace(), reply);
  uint64_t key = 0;
  for (int i = 0; i < message.tally_size(); i += 2)
    reply.tally[key += message.tally(i)] = message.tally(i + 1);
  size_t row_bytes = 0;
  for (const Field& field : schema) row_bytes += width(field.type);
  const size_t most_rows = kMostRowsBytes / std::max<size_t>(row_bytes, 1);
  for (int i = 0; i < message.spans_size(); i += 3) {
    Span& span = reply.spans.emplace_back(Cursor{message.spans(i), message.spans(i + 1)});
    if (message.spans(i + 2) > 0) span.rows = message.spans(i + 2) - 1;
    check(span.rows.value_or(0) <= most_rows - reply.rows.rows, "a slice reply is of bounded size");
    reply.rows.rows += span.rows.value_or(0);
  }
  if (reply.rows.rows == 0) return reply;
  check(std::cmp_equal(message.columns_size(), schema.size()), "a slice reply has the search's columns");
  for (int c = 0; c < message.columns_size(); ++c) {
    Column& column = reply.rows.columns[c];
    column.data =
        unpacked(std::move(*message.mutable_columns(c)->mutable_data()), column.field.type, reply.rows.rows);
    column.valid = std::move(*message.mutable_columns(c)->mutable_valid());
    check(column.valid.empty() || column.valid.size() == reply.rows.rows, "a column's nulls match its rows");
  }
  return reply;
}

Bytes encode(const EffortReply& reply) {
  proto::Pace pace = pace_of(reply);
  pace.set_is_in_line(reply.is_in_line);
  return Bytes(bytes_of(std::span(&reply.work, 1))) + Bytes(kUnusedBytes, 0) + pace.SerializeAsString() +
         (reply.busy ? kBusyMark : kIdleMark);
}

EffortReply decode_effort(std::string_view bytes) {
  EffortReply reply;
  if (bytes.size() <= sizeof reply.work + kUnusedBytes) return reply;
  bytes.remove_prefix(bytes.copy(room_in(std::span(&reply.work, 1)).data(), sizeof reply.work) +
                      kUnusedBytes);
  reply.busy = bytes.back() == kBusyMark;
  bytes.remove_suffix(1);
  if (proto::Pace pace; pace.ParseFromString(bytes)) {
    take_pace(pace, reply);
    reply.is_in_line = pace.is_in_line();
  }
  return reply;
}

}  // namespace corrow
