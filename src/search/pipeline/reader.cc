#include "search/pipeline/reader.h"

#include "base/column_finder.h"
#include "index/segment_rows.h"
#include "search/pipeline/events.h"
#include "search/pipeline/scan.h"

namespace corrow {
namespace {

Buffer absent_values(Type type, size_t rows) {
  Buffer values(rows * width(type));
  visit_type(type, [&]<class T>(T zero) {
    if constexpr (std::is_floating_point_v<T>) zero = std::numeric_limits<T>::quiet_NaN();
    std::ranges::fill(values.as<T>(), zero);
  });
  return values;
}

}  // namespace

Reader::Reader(const Plan& plan, PageReads& reads, const PageLimits& limits)
    : plan_(plan),
      reads_(reads),
      limits_(limits),
      stride_(plan.schema().size() * (plan.timeline->joined ? 2 : 1)) {}

Reader::~Reader() = default;

void Reader::pause_point() const {
  if (limits_.give_way) limits_.give_way();
  end_if(limits_.abandoned);
}

const Timeline::Segment& Reader::segment_at(uint64_t row) {
  if (!segment_ || row - segment_->first_row >= segment_->rows)
    segment_ = &plan_.timeline->segments[plan_.timeline->segment_of(row)];
  return *segment_;
}

Nanos Reader::time_of(const Timeline::Segment& segment, uint32_t row) {
  return time_of_row(*reads_.of(segment).rows, row);
}

uint32_t Reader::rows_before(const Timeline::Segment& segment, Nanos time) {
  const PageReads::Stored& stored = reads_.of(segment);
  return corrow::rows_before(*stored.footer, *stored.rows, time);
}

const PickedRows* Reader::picked(const Timeline::Segment& segment) {
  if (plan_.picks.is_everything()) return nullptr;
  const auto [known, is_new] = picked_.try_emplace(&segment);
  if (is_new)
    if (auto rows = std::make_unique<PickedRows>(*this, segment); rows->serve())
      known->second = std::move(rows);
  return known->second.get();
}

uint32_t Reader::open(const Timeline::Segment& segment, std::vector<uint32_t> rows,
                      const std::set<size_t>& likely) {
  batches_.push_back({&segment, std::move(rows), &likely, held_events()});
  data_.resize(batches_.size() * stride_);
  return batches_.size() - 1;
}

void Reader::close_from(size_t batch) {
  batches_.resize(batch);
  data_.resize(batch * stride_);
}

void Reader::find_rows(std::span<const Place> places, int64_t* out) const {
  for (auto place = places.begin(); place != places.end();) {
    const uint32_t number = *place / kBatchRows, *const rows = batches_[number].rows.data();
    const auto first = static_cast<int64_t>(batches_[number].segment->first_row);
    for (; place != places.end() && *place / kBatchRows == number; ++place)
      *out++ = first + rows[*place % kBatchRows];
  }
}

bool Reader::has_column(uint32_t batch, size_t column) const {
  return std::ranges::contains(*plan_.timeline->runs[batches_[batch].segment->run].schema,
                               plan_.schema()[column].name, &Field::name);
}

void Reader::refuse_misfit(Place place, size_t column) const {
  const Batch& batch = batches_[place / kBatchRows];
  const Field& common = plan_.schema()[column];
  const Schema& own = *plan_.timeline->runs[batch.segment->run].schema;
  fail(Fault::kInput,
       "column '{}' is {} in some runs and {} in others, which can't hold {}: "
       "search those runs apart, or reprocess them with one type",
       common.name, type_name(own[index_of(own, common.name)].type), type_name(common.type),
       batch.misfits.at({column, place % kBatchRows}));
}

std::vector<expr::Values> Reader::bind(uint32_t batch, const expr::Program& cut) {
  std::vector<expr::Values> inputs;
  inputs.reserve(cut.inputs().size());
  for (const expr::Input& input : cut.inputs()) {
    const size_t column = index_of(plan_.schema(), input.name);
    inputs.push_back({values<char>(batch, column)});
    if (plan_.is_nullable(column) && !is_float(plan_.schema()[column].type))
      inputs.back().valid = values<uint8_t>(batch, validity_of(column));
  }
  return inputs;
}

void Reader::load(uint32_t number, std::span<const size_t> columns) {
  Batch& batch = batches_[number];
  const std::span data = std::span(data_).subspan(number * stride_, stride_);
  auto is_read = [&](size_t column) { return data[column] != nullptr; };
  if (std::ranges::all_of(columns, is_read)) return;
  std::set missing(std::from_range, columns);
  const bool is_first = batch.columns.empty();
  if (is_first) missing.insert_range(*batch.likely);
  std::erase_if(missing, is_read);

  const PageReads::Stored& stored = reads_.of(*batch.segment);
  const Schema& schema = stored.schema;
  const size_t rows = batch.rows.size();
  ColumnFinder finder(schema);
  auto stored_column = [&](size_t column) {
    const std::string& name = plan_.schema()[column].name;
    return column < schema.size() && schema[column].name == name ? column : finder.index_of(name);
  };
  std::vector<WantedColumn> wanted;
  for (; !missing.empty() && *missing.rbegin() >= validity_of(0); missing.erase(std::prev(missing.end()))) {
    const size_t column = *missing.rbegin();
    char* const out = batch.columns.emplace_back(rows).as<char>().data();
    data[column] = out;
    wanted.push_back({schema.size() + stored_column(column - validity_of(0)), out});
  }
  std::vector<Buffer> read;
  for (const size_t column : missing) {
    const size_t own = stored_column(column);
    if (own == schema.size())
      read.push_back(absent_values(plan_.schema()[column].type, rows));
    else
      wanted.push_back({own, read.emplace_back(rows * width(schema[own].type)).as<char>().data()});
  }
  if (is_first) cache().exact_rows += static_cast<int64_t>(rows);
  stored.rows->gather(batch.rows, wanted);
  for (auto&& [column, values] : std::views::zip(missing, read)) {
    const Field& field = plan_.schema()[column];
    if (const size_t own = stored_column(column); own < schema.size() && schema[own].type != field.type)
      values =
          convert_values(values.data(), rows, schema[own].type, field.type,
                         [&](size_t index, expr::Wide value) { batch.misfits[{column, index}] = value; });
    data[column] = batch.columns.emplace_back(std::move(values)).data();
  }
}

}  // namespace corrow
