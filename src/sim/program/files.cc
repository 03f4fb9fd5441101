#include "sim/program/files.h"

#include <arrow/io/file.h>
#include <arrow/io/stdio.h>
#include <arrow/ipc/writer.h>
#include <arrow/util/byte_size.h>
#include <parquet/arrow/writer.h>

namespace corrow::sim {

void write_parquet(const std::filesystem::path& path, Batches batches) {
  // A row group waits in memory until it ends.
  constexpr int64_t kRowGroupBytes = int64_t{32} << 20;
  const std::string partial = path.string() + ".partial";
  const auto file = require(arrow::io::FileOutputStream::Open(partial));
  const auto properties = parquet::WriterProperties::Builder()
                              .disable_dictionary()
                              ->compression(arrow::Compression::SNAPPY)
                              ->build();
  std::unique_ptr<parquet::arrow::FileWriter> writer;
  int64_t group_bytes = 0;
  for (const auto& batch : batches) {
    if (!writer)
      writer = require(
          parquet::arrow::FileWriter::Open(*batch->schema(), arrow::default_memory_pool(), file, properties));
    if (group_bytes > kRowGroupBytes) {
      require(writer->NewBufferedRowGroup());
      group_bytes = 0;
    }
    require(writer->WriteRecordBatch(*batch));
    group_bytes += arrow::util::TotalBufferSize(*batch);
  }
  require(writer->Close());
  require(file->Close());
  std::filesystem::rename(partial, path);
}

void write_stream(Batches batches) {
  arrow::io::StdoutStream out;
  std::shared_ptr<arrow::ipc::RecordBatchWriter> writer;
  for (const auto& batch : batches) {
    if (!writer) writer = require(arrow::ipc::MakeStreamWriter(&out, batch->schema()));
    require(writer->WriteRecordBatch(*batch));
  }
  require(writer->Close());
}

}  // namespace corrow::sim
