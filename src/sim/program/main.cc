// corrow-sim: writes the synthetic detector's runs to files, to standard output, or into a cluster.

#include <malloc.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>
#include <print>

#include "base/exit.h"
#include "base/threads.h"
#include "sim/draw.h"
#include "sim/program/description.h"
#include "sim/program/files.h"
#include "sim/program/uploader.h"

namespace corrow::sim {
namespace {

using Runs = std::vector<uint32_t>;

struct Options {
  Detector detector;
  uint32_t first_run = 1;
  uint32_t run_count = 1;
  Records records;
  unsigned threads = core_count();
  std::filesystem::path parquet;
  std::filesystem::path truth;
  bool without_bi_po = false;
  bool describe = false;
  bool stream = false;
  std::filesystem::path config;
  std::string gateway;
  std::string dataset = "main";
  bool reprocess = false;
  uint32_t runs_per_upload = 1;
  size_t batch_megabytes = 8;
  unsigned timeout_seconds = 120;

  Runs runs() const {
    return std::views::iota(first_run, first_run + run_count) | std::ranges::to<std::vector>();
  }
};

void declare_detector(CLI::App& app, Detector& detector) {
  app.option_defaults()->group("Detector");
  // Options take effect in the order of their declaration, so the later ones change the detector named.
  app.add_option_function<std::string>(
      "--detector", [&](const std::string& name) { detector = detector_named(name); },
      "juno (the default), harsh, or a number from which to draw one");
  app.add_option("--seed", detector.seed);
  app.add_option("--run-seconds", detector.run_seconds, "From one run's start to the next")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--gap-seconds", detector.gap_seconds, "The detector is off at the end of each run")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--low-energy-hz", detector.low_energy_hz, "Background below 0.7 MeV")
      ->check(CLI::Range(0., 1e7));
  app.add_option("--dirt", detector.dirt, "Multiplies radioactivity, Bi-Po and failed fits")
      ->check(CLI::Range(0., 1e3));
  app.add_option("--reactor-per-day", detector.reactor_per_day)->check(CLI::Range(0., 1e10));
  app.add_option("--source-burst", detector.source_bursts, "Seconds after the start of run 1");
  app.add_option("--shower", detector.showers, "Seconds after the start of run 1");
  app.add_option("--burst-seconds", detector.burst_seconds)->check(CLI::NonNegativeNumber);
  app.add_option("--burst-hz", detector.burst_hz)->check(CLI::Range(0., 1e7));
  app.add_option("--calibration", detector.calibration, "2 and up shift energies and positions")
      ->check(CLI::Range(1, 100));
  app.add_flag("--user-columns", detector.user_columns, "Add the columns module and cleaning");
}

void declare(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("--first-run", options.first_run)->check(CLI::Range(1, 1 << 23));
  app.add_option("--runs", options.run_count, "How many")->check(CLI::Range(1, 1 << 23));
  app.add_option("--raw-bytes", options.records.mean_bytes, "Mean size of a raw record; 0 leaves them out")
      ->check(CLI::Range(0, 1 << 23));
  app.add_flag("--raw-only-planted", options.records.only_planted, "Records only for reactor and Li-9 pairs");
  app.add_option("--threads", options.threads, "Runs made at once")->check(CLI::PositiveNumber);
  app.add_option("--dataset", options.dataset);
  app.add_option("--gateway", options.gateway,
                 "HOST or HOST:PORT of the node to try first, best this machine's");
  app.add_flag("--reprocess", options.reprocess, "Swap the runs instead of loading them");
  app.add_option("--runs-per-upload", options.runs_per_upload, "More, when hundreds of machines load at once")
      ->check(CLI::PositiveNumber);
  app.add_option("--batch-megabytes", options.batch_megabytes, "Of one message")->check(CLI::Range(1, 256));
  app.add_option("--timeout", options.timeout_seconds, "Seconds to go on retrying an upload");
  app.add_flag("--truth-without-bi-po", options.without_bi_po, "Of which radon can make millions a day");
  auto* outputs = app.add_option_group("Outputs")->require_option();
  outputs->add_option("--parquet", options.parquet, "Write runNNNNNN.parquet files in this folder");
  outputs->add_option("--config", options.config, "Load into the cluster of this client.toml");
  outputs->add_flag("--stream", options.stream, "Write an Arrow IPC stream to standard output");
  outputs->add_option("--truth", options.truth, "Write the planted pairs to this Parquet file");
  outputs->add_flag("--describe", options.describe, "Print the detector, and the runs' bursts, as JSON");
  declare_detector(app, options.detector);
}

// Calls `make` on every thread with `group` runs at a time, and starts no more after a failure.
void in_parallel(const Options& options, uint32_t group, const std::function<void(const Runs&)>& make) {
  std::atomic<bool> failed = false;
  ThreadPool pool(options.threads);
  std::vector<std::future<void>> results;
  for (const auto chunk : options.runs() | std::views::chunk(group)) {
    results.push_back(pool.submit([&, runs = std::ranges::to<Runs>(chunk)] {
      try {
        if (!failed) make(runs);
      } catch (...) {
        failed = true;
        throw;
      }
    }));
  }
  for (auto& result : results) result.get();
}

Batches batches_of(const Options& options, Runs runs) {
  for (const uint32_t run : runs)
    co_yield std::ranges::elements_of(
        event_batches(options.detector, run, options.records, options.batch_megabytes << 20));
}

void load(const Options& options, const Runs& runs) {
  Json request = {{"op", options.reprocess ? "reprocess" : "load"},
                  {"dataset", options.dataset},
                  {"future", true},
                  {"request", std::format("{:016x}", random_id())}};
  if (options.reprocess) request["key"] = Json::array({"event"});
  for (const uint32_t run : runs) {
    const Interval recorded = options.detector.recorded(run);
    request["live"].push_back({recorded.start, recorded.end});
  }
  Uploader(options.config, options.gateway, std::chrono::seconds(options.timeout_seconds))
      .upload(request, [&] { return batches_of(options, runs); });
}

void generate(const Options& options) {
  const Detector& detector = options.detector;
  if (int64_t{options.first_run + options.run_count} * detector.run_seconds > 200LL * 365 * 86'400)
    fail(Fault::kInput, "the runs would end more than 200 years after the first: ask for fewer or shorter");
  if (detector.gap_seconds >= detector.run_seconds)
    fail(Fault::kInput, "--gap-seconds must be less than --run-seconds");
  if (options.describe) std::cout << description(detector, options.runs()).dump(2) << '\n' << std::flush;
  if (!options.truth.empty())
    write_parquet(options.truth, truth_batches(detector, options.runs(), !options.without_bi_po));
  if (options.stream) write_stream(batches_of(options, options.runs()));
  if (!options.parquet.empty()) {
    std::filesystem::create_directories(options.parquet);
    in_parallel(options, 1, [&](const Runs& runs) {
      write_parquet(options.parquet / std::format("run{:06}.parquet", runs.front()),
                    batches_of(options, runs));
    });
  }
  if (!options.config.empty()) in_parallel(options, options.runs_per_upload, std::bind_front(load, options));
}

int run(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("corrow-sim"));
  // Or each batch has fresh pages, which cost nearly as much as its events.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
  CLI::App app("A seeded synthetic neutrino detector.");
  Options options;
  declare(app, options);
  try {
    app.parse(argc, argv);
    generate(options);
    return 0;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (...) {
    const Error error = current_error();
    std::println(std::cerr, "corrow-sim: {}", error.what());
    return error.fault() == Fault::kInput ? 2 : error.fault() == Fault::kRetry ? 75 : 1;
  }
}

}  // namespace
}  // namespace corrow::sim

int main(int argc, char** argv) { corrow::exit_without_teardown(corrow::sim::run(argc, argv)); }
