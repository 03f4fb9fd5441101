#include "live/rewrite.h"

#include <algorithm>
#include <ranges>

#include "catalog/restore.h"
#include "snapshots/bulk_read.h"
#include "writing/notes.h"
#include "writing/row_buffer.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

Table read_as_one(Context& context, std::span<const SegmentInfo> inputs) {
  RowBuffer buffer;
  const size_t rows =
      std::ranges::fold_left(inputs | std::views::transform(&SegmentInfo::rows), size_t{0}, std::plus());
  for (const SegmentInfo& input : inputs)
    buffer.add(read_rows_in_bulk(context.reader, input, 0, input.rows), rows);
  return buffer.take(rows);
}

}  // namespace

void rewrite_segments(Context& context, const Rewrite& rewrite, const Persistence& persistence,
                      const std::function<bool(Transaction&)>& also) {
  replace_segments(context, rewrite, read_as_one(context, rewrite.inputs), persistence, also);
}

void replace_segments(Context& context, const Rewrite& rewrite, Table rows, const Persistence& persistence,
                      const std::function<bool(Transaction&)>& also) {
  const auto version = context.catalog.view().read<pb::Version>(key::version(rewrite.id));
  Encoder* const encoder = version && version->has_addition() ? encode_bare_segment : nullptr;
  std::vector<EncodedSegment> encoded = encode_segments(context, rows, rows.rows, nullptr, {}, encoder);
  rows = {};
  // The inputs are deleted with their labels, so what replaces them must speak for all batches so far.
  pb::Note so_far = describe_so_far(context.catalog.view(), rewrite.dataset, rewrite.id);
  label_segment(context, encoded.front(), std::move(so_far), rewrite.first_row);
  std::vector<SegmentInfo> stored;
  const auto write = [&] { return objects_of(stored = write_segments(context, encoded, persistence)); };
  write_and_commit(context, write, [&](Transaction& transaction) {
    require_recovered(transaction);
    std::vector<std::string> keys;
    uint64_t row = rewrite.first_row;
    for (const SegmentInfo& input : rewrite.inputs) {
      const auto saved = transaction.get<pb::Segment>(keys.emplace_back(key::segment(rewrite.id, row)));
      if (!saved || from_record(*saved).footer != input.footer) return false;
      row += input.rows;
    }
    if (!also(transaction)) return false;
    for (const std::string& key : keys) transaction.erase(key);
    for (const SegmentInfo& input : rewrite.inputs) release_object(transaction, object_of(input));
    transaction.put(keys.front(), to_record(stored.front(), rewrite.first_row));
    return true;
  });
}

}  // namespace corrow::dataset
