#pragma once

#include <arrow/ipc/dictionary.h>
#include <arrow/record_batch.h>

#include "flight.pb.h"
#include "net/flight_call.h"

namespace corrow {

inline constexpr int kMaxBatchBytes = 512 << 20;  // As it travels, and once decompressed.

// The messages of an upload. Call from one thread.
class BatchReader {
 public:
  // One of the two.
  struct Message {
    std::shared_ptr<arrow::RecordBatch> rows;  // Counts in the port's memory. Its slices and columns don't.
    Json metadata;
  };

  // Reads the request.
  BatchReader(FlightCall& call, PortMemory& memory);

  const Json& request() const { return request_; }
  // nullopt at the stream's end. Throws kInput for what is malformed or beyond a limit.
  std::optional<Message> next();
  // After the end marker. Throws unless the client now closes its side.
  void require_close();

 private:
  // Null for a schema.
  std::shared_ptr<arrow::RecordBatch> decode(flight::Data& data, PortMemory::Share& memory);

  FlightCall& call_;
  PortMemory& memory_;
  PortMemory::Share request_memory_;
  Json request_;
  std::optional<flight::Data> first_;  // The rest of the request's message.
  arrow::ipc::DictionaryMemo dictionaries_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace corrow
