// Prints the run, event and dt of each pair's prompt: search CLIENT.TOML DATASET SEARCH.TOML

#include <sstream>

#include "connection.h"

namespace {

void print(const arrow::RecordBatch& pairs) {
  const arrow::UInt32Array runs(pairs.GetColumnByName("prompt_run")->data());
  const arrow::UInt64Array events(pairs.GetColumnByName("prompt_event")->data());
  const arrow::Int64Array dts(pairs.GetColumnByName("dt")->data());
  for (int64_t row = 0; row < pairs.num_rows(); ++row) {
    std::cout << runs.Value(row) << ' ' << events.Value(row) << ' ' << dts.Value(row) << '\n';
  }
  flush_output();
}

arrow::Status search(const std::vector<std::string>& arguments) {
  if (arguments.size() != 3) return arrow::Status::Invalid("usage: search CLIENT.TOML DATASET SEARCH.TOML");
  Connection cluster(arguments[0]);
  std::stringstream as_json;
  as_json << toml::json_formatter(toml::parse_file(arguments[2]));
  nlohmann::json request = {
      {"op", "search"}, {"dataset", arguments[1]}, {"search", nlohmann::json::parse(as_json)}};
  if (!request["search"].contains("window"))
    return arrow::Status::Invalid("this example prints pairs: give a window");
  request["search"]["columns"] = {"prompt_run", "prompt_event", "dt"};

  return cluster.retrying([&](flight::FlightClient& client, const flight::FlightCallOptions& options) {
    ARROW_ASSIGN_OR_RAISE(auto stream, client.DoGet(options, flight::Ticket(request.dump())));
    while (true) {
      ARROW_ASSIGN_OR_RAISE(auto chunk, stream->Next());
      if (!chunk.data) return arrow::Status::IOError("the stream ended before it was done");
      print(*chunk.data);
      // With these, any node goes on from here.
      const auto note = nlohmann::json::parse(chunk.app_metadata->ToString());
      request["snapshot"] = note["snapshot"];
      request["cursor"] = note["cursor"];
      if (note.contains("friends")) request["search"]["friends"] = note["friends"];
      if (note.value("done", false)) return arrow::Status::OK();
    }
  });
}

}  // namespace

int main(int argc, char** argv) {
  run_and_exit([&] { return search({argv + 1, argv + argc}); });
}
