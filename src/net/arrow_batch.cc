#include "net/arrow_batch.h"

#include <arrow/api.h>
#include <arrow/util/bitmap_builders.h>
#include <arrow/util/byte_size.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/error.h"

namespace corrow {
namespace {

constexpr int64_t kBytesAtOnce = 16 << 20;

std::shared_ptr<arrow::DataType> arrow_type(Type type) {
  return visit_type(type, []<class T>(T) -> std::shared_ptr<arrow::DataType> {
    if constexpr (std::is_same_v<T, Address>) {
      return arrow::fixed_size_binary(sizeof(Address));
    } else {
      return arrow::CTypeTraits<T>::type_singleton();
    }
  });
}

Type stored_type(const arrow::Field& field) {
  if (field.type()->id() == arrow::Type::TIMESTAMP) return Type::kInt64;
  for (uint8_t number = 0; number < std::to_underlying(Type::kAddress); ++number) {
    if (field.type()->Equals(arrow_type(Type{number}))) return Type{number};
  }
  fail(Fault::kInput, "column '{}' has the type {}; only numbers, bools and timestamps can be stored",
       field.name(), field.type()->ToString());
}

void scale_to_nanoseconds(Column& column, arrow::TimeUnit::type unit) {
  static constexpr std::array<Nanos, 4> kNanosPer = {1'000'000'000, 1'000'000, 1'000, 1};
  for (Nanos& time : column.values<Nanos>()) {
    if (__builtin_mul_overflow(time, kNanosPer.at(unit), &time)) {
      fail(Fault::kInput, "column '{}' has a time outside the years 1678 to 2261", column.field.name);
    }
  }
}

Column read_column(const arrow::Field& field, const arrow::Array& array, uint64_t first_row,
                   bool keeps_nulls) {
  Column column{.field = {field.name(), stored_type(field)}};
  const int64_t rows = array.length();
  visit_type(column.field.type, [&]<class T>(T) {
    if constexpr (std::is_same_v<T, bool>) {
      for (std::optional<bool> value : static_cast<const arrow::BooleanArray&>(array))
        column.data += static_cast<char>(value == true);
    } else if (rows > 0) {
      column.data.assign(reinterpret_cast<const char*>(array.data()->GetValues<T>(1)), rows * sizeof(T));
    }
    if (array.null_count() == 0) return;
    for (int64_t row = 0; row < rows; ++row) {
      if (array.IsValid(row)) continue;
      if constexpr (std::is_floating_point_v<T>) {
        column.values<T>()[row] = NAN;
      } else if (keeps_nulls) {
        column.values<T>()[row] = {};
      } else {
        fail(Fault::kInput, "column '{}' is null in row {}; only floats may be null, and they become NaN",
             field.name(), first_row + row);
      }
    }
  });
  if (auto* timestamp = dynamic_cast<const arrow::TimestampType*>(field.type().get())) {
    scale_to_nanoseconds(column, timestamp->unit());
  }
  return column;
}

template <class Array, class Decimal>
std::vector<Quad> read_decimals(const arrow::Array& array) {
  const auto& decimals = static_cast<const Array&>(array);
  const int32_t scale = static_cast<const arrow::DecimalType&>(*array.type()).scale();
  Quad power = 1;
  for (int32_t digit = 0; digit < std::abs(scale); ++digit) power *= 10;
  std::vector<Quad> values(array.length(), NAN);
  for (int64_t row = 0; row < array.length(); ++row) {
    if (array.IsNull(row)) continue;
    const Decimal value(decimals.GetValue(row));
    Quad digits = 0;
    for (uint64_t word : Decimal::Abs(value).little_endian_array() | std::views::reverse)
      digits = digits * 0x1p64 + word;
    values[row] = value.Sign() * (scale < 0 ? digits * power : digits / power);
  }
  return values;
}

Column whole_numbers(const std::string& name, const std::vector<Quad>& values, uint64_t first_row) {
  Column column{{name, Type::kInt64}, Bytes(values.size() * sizeof(int64_t), 0)};
  for (const auto& [row, value] : values | std::views::enumerate) {
    if (!(value >= INT64_MIN && value <= INT64_MAX)) {
      fail(
          Fault::kInput,
          "column '{}' has decimals without decimal places, which are stored as int64, but row {} is null or "
          "too large for that; send it as uint64 or float64",
          name, first_row + row);
    }
    column.values<int64_t>()[row] = static_cast<int64_t>(value);
  }
  return column;
}

void add_decimals(Batch& batch, const std::string& name, const arrow::Array& array, uint64_t first_row) {
  const int32_t scale = static_cast<const arrow::DecimalType&>(*array.type()).scale();
  if (scale < -arrow::Decimal256Type::kMaxPrecision || scale > arrow::Decimal256Type::kMaxPrecision) {
    fail(Fault::kInput, "column '{}' has the type {}, whose scale is out of range; send it as float64", name,
         array.type()->ToString());
  }
  std::vector<Quad> values = array.type_id() == arrow::Type::DECIMAL128
                                 ? read_decimals<arrow::Decimal128Array, arrow::Decimal128>(array)
                                 : read_decimals<arrow::Decimal256Array, arrow::Decimal256>(array);
  if (scale <= 0) return batch.table.columns.push_back(whole_numbers(name, values, first_row));
  Column column{{name, Type::kFloat64}, Bytes(values.size() * sizeof(double), 0)};
  std::ranges::transform(values, column.values<double>().begin(),
                         [](Quad value) { return static_cast<double>(value); });
  batch.table.columns.push_back(std::move(column));
  batch.decimals[name] = std::move(values);
}

// An operation counts only the records that it holds, so they must not keep a far larger message alive.
void detach_if_part(RawColumn& raw, int64_t message_bytes) {
  if (message_bytes <= 2 * kBytesAtOnce) return;
  size_t bytes = 0;
  for (const auto& record : raw.records) bytes += record.value_or("").size();
  if (std::cmp_greater(2 * bytes, message_bytes)) return;
  const auto copy = std::make_shared<Bytes>();
  copy->reserve(bytes);
  for (auto& record : raw.records) {
    if (!record) continue;
    const size_t start = copy->size();
    record = std::string_view(copy->append(*record)).substr(start);
  }
  raw.owner = copy;
}

RawColumn read_raw(const std::shared_ptr<arrow::Array>& array) {
  RawColumn raw{.owner = array};
  auto view = [&](const auto& records) { raw.records.assign(records.begin(), records.end()); };
  switch (array->type_id()) {
    case arrow::Type::BINARY:
      view(static_cast<const arrow::BinaryArray&>(*array));
      break;
    case arrow::Type::LARGE_BINARY:
      view(static_cast<const arrow::LargeBinaryArray&>(*array));
      break;
    case arrow::Type::BINARY_VIEW:
      view(static_cast<const arrow::BinaryViewArray&>(*array));
      break;
    case arrow::Type::FIXED_SIZE_BINARY:
      view(static_cast<const arrow::FixedSizeBinaryArray&>(*array));
      break;
    case arrow::Type::NA:
      raw.records.resize(array->length());
      break;
    default:
      fail(Fault::kInput, "column 'raw' has the type {}; it must be binary", array->type()->ToString());
  }
  return raw;
}

std::shared_ptr<arrow::Buffer> to_bits(std::string_view bytes) {
  const auto* first = reinterpret_cast<const uint8_t*>(bytes.data());
  return arrow::internal::BytesToBits({first, bytes.size()}).ValueOrDie();
}

std::shared_ptr<arrow::ArrayData> write_column(Column column, size_t rows) {
  if (column.field.type == Type::kAddress) {
    column.valid.resize(rows, '\1');
    std::span<const Address> addresses = column.values<Address>();
    for (size_t row = 0; row < rows; ++row) column.valid[row] &= addresses[row].volume != 0;
  }
  auto valid = column.valid.contains('\0') ? to_bits(column.valid) : nullptr;
  auto data = column.field.type == Type::kBool ? to_bits(column.data)
                                               : arrow::Buffer::FromString(std::move(column.data));
  return arrow::ArrayData::Make(arrow_type(column.field.type), rows, {std::move(valid), std::move(data)});
}

std::shared_ptr<arrow::ArrayData> write_raw(const RawColumn& raw) {
  auto present = raw.records | std::views::filter([](const auto& record) { return record.has_value(); });
  const char* first = present.empty() ? "" : present.front()->data();
  std::vector<int32_t> offsets = {0};
  std::vector<uint8_t> valid((raw.records.size() + 7) / 8);
  for (const auto& [i, record] : std::views::enumerate(raw.records)) {
    check(!record || record->data() == first + offsets.back(), "raw records lie end to end");
    offsets.push_back(offsets.back() + record.value_or("").size());
    valid[i / 8] |= record.has_value() << i % 8;
  }
  std::shared_ptr<arrow::Buffer> bytes(new arrow::Buffer(std::string_view(first, offsets.back())),
                                       [owner = raw.owner](arrow::Buffer* buffer) { delete buffer; });
  return arrow::ArrayData::Make(arrow::binary(), raw.records.size(),
                                {arrow::Buffer::FromVector(std::move(valid)),
                                 arrow::Buffer::FromVector(std::move(offsets)), std::move(bytes)});
}

}  // namespace

Batch from_arrow(const std::shared_ptr<arrow::RecordBatch>& batch, uint64_t first_row, bool keeps_nulls) {
  if (arrow::Status status = batch->ValidateFull(); !status.ok()) {
    fail(Fault::kInput, "malformed Arrow batch: {}", status.message());
  }
  Batch result{.table = {.rows = static_cast<size_t>(batch->num_rows())}};
  for (int c = 0; c < batch->num_columns(); ++c) {
    const arrow::Field& field = *batch->schema()->field(c);
    if (batch->schema()->GetFieldIndex(field.name()) != c) {
      fail(Fault::kInput, "there are two columns named '{}'", field.name());
    }
    if (field.name() == "raw") {
      result.raw = read_raw(batch->column(c));
      detach_if_part(*result.raw, arrow::util::TotalBufferSize(*batch));
    } else if (field.type()->id() == arrow::Type::DECIMAL128 ||
               field.type()->id() == arrow::Type::DECIMAL256) {
      add_decimals(result, field.name(), *batch->column(c), first_row);
    } else {
      result.table.columns.push_back(read_column(field, *batch->column(c), first_row, keeps_nulls));
      if (field.type()->id() == arrow::Type::TIMESTAMP) result.timestamps.push_back(field.name());
    }
    if (const arrow::Array& array = *batch->column(c);
        keeps_nulls && field.name() != "raw" && array.null_count() > 0)
      for (int64_t row = 0; row < array.length(); ++row)
        result.table.columns.back().valid += static_cast<char>(array.IsValid(row));
  }
  return result;
}

int64_t rows_at_once(const arrow::RecordBatch& batch) {
  int64_t row_bytes = sizeof(Address);
  for (const auto& field : batch.schema()->fields())
    row_bytes += arrow::is_decimal(field->type()->id()) ? sizeof(double) + sizeof(Quad)
                                                        : std::max(field->type()->byte_width(), 1);
  if (const auto raw = batch.GetColumnByName("raw"); raw && batch.num_rows() > 0)
    row_bytes +=
        sizeof(std::optional<std::string_view>) + arrow::util::TotalBufferSize(*raw) / batch.num_rows();
  return std::max<int64_t>(kBytesAtOnce / row_bytes, 1);
}

std::shared_ptr<arrow::RecordBatch> to_arrow(Table table, const std::optional<RawColumn>& raw) {
  arrow::FieldVector fields;
  arrow::ArrayDataVector arrays;
  for (Column& column : table.columns) {
    fields.push_back(arrow::field(column.field.name, arrow_type(column.field.type)));
    arrays.push_back(write_column(std::move(column), table.rows));
  }
  if (raw) {
    fields.push_back(arrow::field("raw", arrow::binary()));
    arrays.push_back(write_raw(*raw));
  }
  return arrow::RecordBatch::Make(arrow::schema(std::move(fields)), table.rows, std::move(arrays));
}

}  // namespace corrow
