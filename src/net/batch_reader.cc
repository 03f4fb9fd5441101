#include "net/batch_reader.h"

#include <arrow/buffer.h>
#include <arrow/ipc/reader.h>
#include <arrow/memory_pool.h>

#include "net/request.h"

namespace corrow {
namespace {

constexpr Duration kPatienceForClose = 10s;

template <class T>
T well_formed(arrow::Result<T> result) {
  if (!result.ok()) fail(Fault::kInput, "malformed Arrow batch: {}", result.status().message());
  return *std::move(result);
}

// Arrow tells a batch's size only by asking for the memory to decompress it in. The pool must outlive that
// memory, so there is just one, which charges the batch that its caller's thread is reading.
class ChargingPool : public arrow::ProxyMemoryPool {
 public:
  static std::shared_ptr<arrow::RecordBatch> read(const arrow::ipc::Message& message,
                                                  const std::shared_ptr<arrow::Schema>& schema,
                                                  const arrow::ipc::DictionaryMemo& dictionaries,
                                                  PortMemory::Share& memory) {
    static ChargingPool pool;
    account() = {.memory = &memory};
    auto batch = arrow::ipc::ReadRecordBatch(message, schema, &dictionaries,
                                             {.memory_pool = &pool, .use_threads = false});
    if (auto refusal = std::exchange(account(), {}).refusal) std::rethrow_exception(refusal);
    return well_formed(std::move(batch));
  }

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** out) override {
    Account& own = account();
    try {
      if (size > own.left)
        fail(Fault::kInput, "an uploaded batch may have at most {} MiB once decompressed",
             kMaxBatchBytes >> 20);
      own.left -= size;
      own.memory->grow(size);
    } catch (const Error&) {
      own.refusal = std::current_exception();
      return arrow::Status::OutOfMemory("refused");
    }
    return ProxyMemoryPool::Allocate(size, alignment, out);
  }

 private:
  struct Account {
    PortMemory::Share* memory = nullptr;
    int64_t left = kMaxBatchBytes;
    std::exception_ptr refusal;
  };

  ChargingPool() : ProxyMemoryPool(arrow::default_memory_pool()) {}

  static Account& account() {
    thread_local Account own;
    return own;
  }
};

}  // namespace

BatchReader::BatchReader(FlightCall& call, PortMemory& memory)
    : call_(call), memory_(memory), request_memory_(memory) {
  call.read_request(first_.emplace(), request_memory_);
  request_ = parse_request(first_->request().command(), request_memory_);
}

std::optional<BatchReader::Message> BatchReader::next() {
  struct Charged {
    explicit Charged(PortMemory& all) : memory(all) {}
    PortMemory::Share memory;
    std::shared_ptr<arrow::RecordBatch> rows;
  };
  while (true) {
    const auto charged = std::make_shared<Charged>(memory_);
    flight::Data data;
    if (first_) {
      data = *std::exchange(first_, std::nullopt);
    } else if (!call_.read(data, charged->memory)) {
      return std::nullopt;
    }
    if (!data.header().empty()) charged->rows = decode(data, charged->memory);
    if (charged->rows) return Message{.rows = {charged, charged->rows.get()}};
    if (data.header().empty() && !data.metadata().empty())
      return Message{.metadata = parse_request(data.metadata(), charged->memory)};
  }
}

void BatchReader::require_close() {
  if (!call_.await_close(kPatienceForClose))
    fail(Fault::kInput,
         R"(nothing was saved: more came after {{"end": true}}. Send it once, after the last batch)");
}

std::shared_ptr<arrow::RecordBatch> BatchReader::decode(flight::Data& data, PortMemory::Share& memory) {
  if (data.header().size() > kMaxRequestBytes)
    fail(Fault::kInput, "the schema of an upload may have at most {} bytes", kMaxRequestBytes);
  const auto message =
      well_formed(arrow::ipc::Message::Open(arrow::Buffer::FromString(std::move(*data.mutable_header())),
                                            arrow::Buffer::FromString(std::move(*data.mutable_body()))));
  if (!schema_) {
    schema_ = well_formed(arrow::ipc::ReadSchema(*message, &dictionaries_));
    if (!schema_->is_native_endian()) fail(Fault::kInput, "an upload's numbers must be little-endian");
    return nullptr;
  }
  // No column with a dictionary can be stored, and an empty batch is enough to name it.
  if (message->type() == arrow::ipc::MessageType::DICTIONARY_BATCH)
    return well_formed(arrow::RecordBatch::MakeEmpty(schema_));
  std::shared_ptr<arrow::RecordBatch> rows = ChargingPool::read(*message, schema_, dictionaries_, memory);
  if (const arrow::Status status = rows->Validate(); !status.ok()) well_formed<bool>(status);
  return rows;
}

}  // namespace corrow
