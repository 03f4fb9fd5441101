// Records a live run, a second at a time: daq_writer CLIENT.TOML DATASET RUN START_NS SECONDS
// After a crash, the same command goes on from the last second that was saved.

#include <chrono>
#include <format>
#include <random>

#include "connection.h"

namespace {

constexpr int64_t kSecond = 1'000'000'000;

// Stands in for the detector: each second has one prompt event and, 200 us later, its delayed one.
arrow::Result<std::shared_ptr<arrow::RecordBatch>> read_out(uint32_t run, int64_t start, int64_t second) {
  arrow::Int64Builder times;
  arrow::UInt32Builder runs;
  arrow::UInt64Builder events;
  arrow::FloatBuilder energies;
  arrow::BinaryBuilder records;
  for (int64_t member : {0, 1}) {
    const int64_t event = 2 * second + member;
    ARROW_RETURN_NOT_OK(times.Append(start + second * kSecond + member * 200'000));
    ARROW_RETURN_NOT_OK(runs.Append(run));
    ARROW_RETURN_NOT_OK(events.Append(event));
    ARROW_RETURN_NOT_OK(energies.Append(member == 0 ? 4.0F : 2.2F));
    ARROW_RETURN_NOT_OK(records.Append("waveform " + std::to_string(event)));
  }
  ARROW_ASSIGN_OR_RAISE(auto columns, arrow::StructArray::Make(
                                          {*times.Finish(), *runs.Finish(), *events.Finish(),
                                           *energies.Finish(), *records.Finish()},
                                          std::vector<std::string>{"time", "run", "event", "energy", "raw"}));
  return arrow::RecordBatch::FromStructArray(columns);
}

// The batch is saved once this returns OK. Sending it twice does no harm.
arrow::Status append(Connection& cluster, const nlohmann::json& request, const arrow::RecordBatch& batch) {
  return cluster.retrying([&](flight::FlightClient& client, const flight::FlightCallOptions& options) {
    const auto descriptor = flight::FlightDescriptor::Command(request.dump());
    ARROW_ASSIGN_OR_RAISE(auto upload, client.DoPut(options, descriptor, batch.schema()));
    ARROW_RETURN_NOT_OK(upload.writer->WriteRecordBatch(batch));
    ARROW_RETURN_NOT_OK(upload.writer->WriteMetadata(arrow::Buffer::FromString(R"({"end": true})")));
    ARROW_RETURN_NOT_OK(upload.writer->DoneWriting());
    std::shared_ptr<arrow::Buffer> acknowledgement;
    ARROW_RETURN_NOT_OK(upload.reader->ReadMetadata(&acknowledgement));
    ARROW_RETURN_NOT_OK(upload.writer->Close());
    return acknowledgement ? arrow::Status::OK() : arrow::Status::IOError("no acknowledgement");
  });
}

arrow::Status record(const std::vector<std::string>& arguments) {
  if (arguments.size() != 5)
    return arrow::Status::Invalid("usage: daq_writer CLIENT.TOML DATASET RUN START_NS SECONDS");
  Connection cluster(arguments[0]);
  const auto run = static_cast<uint32_t>(std::stoul(arguments[2]));
  const int64_t start = std::stoll(arguments[3]);
  std::random_device random;
  const nlohmann::json writer = {
      {"dataset", arguments[1]}, {"run", run}, {"writer", std::format("{:08x}{:08x}", random(), random())}};

  ARROW_ASSIGN_OR_RAISE(auto opened, cluster.write("open_run", writer));
  const int64_t saved_until = opened["watermark"].is_null() ? start : opened["watermark"].get<int64_t>();
  for (int64_t second = (saved_until - start) / kSecond; second < std::stoll(arguments[4]); ++second) {
    ARROW_ASSIGN_OR_RAISE(auto batch, read_out(run, start, second));
    nlohmann::json request = writer;
    request.update({{"op", "append"}, {"until", start + (second + 1) * kSecond}});
    request["clock"] = std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
    ARROW_RETURN_NOT_OK(append(cluster, request, *batch));
  }
  return cluster.action("close_run", writer).status();
}

}  // namespace

int main(int argc, char** argv) {
  run_and_exit([&] { return record({argv + 1, argv + argc}); });
}
