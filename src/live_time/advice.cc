#include "live_time/advice.h"

#include <chrono>

#include "live_time/run_starts.h"

namespace corrow {
namespace {

std::string toml_key(const std::string& name) {
  const bool is_bare =
      std::ranges::all_of(name, [](unsigned char letter) { return std::isalnum(letter) || letter == '_'; });
  return is_bare ? name : Json(name).dump();
}

}  // namespace

std::string when(Interval times, const Timeline& timeline) {
  using namespace std::chrono;
  return std::format(
      "for {:.6g} s, from {:%FT%T} in run {}",
      static_cast<double>(static_cast<uint64_t>(times.end) - static_cast<uint64_t>(times.start)) / 1e9,
      floor<milliseconds>(sys_time<nanoseconds>(nanoseconds(times.start))),
      RunStarts(timeline).run_at(times.start));
}

std::string as_off(const Detector& detector, std::span<const Silence> silences) {
  std::string text;
  for (const auto& [part, times] : silences | std::views::take(kMostListed)) {
    text += std::format("\n[[off]]\ntimes = [{}, {}]\n", times.start, times.end);
    if (!part) continue;
    for (const auto& [name, value] : std::views::zip(detector.names, detector.labels[*part]))
      text += std::format("{} = {}\n", toml_key(name), value);
  }
  return text;
}

std::string as_parts(std::span<const std::string> columns, std::span<const Label> labels) {
  std::string text;
  for (size_t column = 0; column < columns.size(); ++column) {
    std::set<int64_t> values;
    for (const Label& label : labels)
      if (label[column] != kNoValue) values.insert(label[column]);
    text += std::format("{} {} = [{:n}]", column == 0 ? "" : ",", toml_key(columns[column]), values);
  }
  return std::format("\n\nparts = {{{} }}\n", text);
}

}  // namespace corrow
