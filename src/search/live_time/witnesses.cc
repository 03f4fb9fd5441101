#include "search/live_time/witnesses.h"

#include <algorithm>
#include <cstring>

#include "search/live_time/cut_parts.h"

namespace corrow {
namespace {

using expr::Input;
using expr::Subject;

Input own_time(Subject member) { return {.subject = member, .name = "time", .unshifted = true}; }
Input axis_of(Subject member, size_t axis) { return Input::column(std::string(1, "xyz"[axis]), member); }

template <class T>
T stored_as(double value) {
  if constexpr (std::is_integral_v<T>)
    value = std::isnan(value) ? 0
                              : std::clamp<double>(value, std::numeric_limits<T>::min(),
                                                   std::nextafter(std::numeric_limits<T>::max() + 1.0, 0));
  return static_cast<T>(value);
}

// The bytes of what `of` gives for each move.
Bytes column_of(std::span<const Witnesses::Move> moves, const auto& of) {
  Bytes bytes(moves.size() * sizeof(of(moves.front())), 0);
  for (char* next = bytes.data(); const Witnesses::Move& move : moves) {
    const auto each = of(move);
    std::memcpy(next, &each, sizeof(each));
    next += sizeof(each);
  }
  return bytes;
}

}  // namespace

Witnesses::Witnesses(const Plan& plan, const expr::Expression& cut, bool with_places)
    : cut_(plan.compile(cut)) {
  for (const Input& input : cut_.inputs()) carry(input, plan);
  for (const Subject member : {Subject::kPrompt, Subject::kDelayed}) {
    if (member == Subject::kDelayed && !plan.search().window) break;
    carry(own_time(member), plan);
    for (size_t axis = 0; with_places && axis < 3; ++axis) carry(axis_of(member, axis), plan);
  }
  for (const Subject tagging : {Subject::kEvent, Subject::kOther})
    if (cut.uses(tagging)) carry(own_time(tagging), plan);
  prompt_time_ = index_of_value(own_time(Subject::kPrompt));
}

void Witnesses::carry(const Input& input, const Plan& plan) {
  if (index_of_value(input) < values_.size()) return;
  expr::Program program = plan.compile(expression_of(input));
  const Schema& schema = input.source == expr::Source::kNear ? plan.near_schema : plan.schema();
  const Type type =
      input.source == expr::Source::kClass ? Type::kBool : schema[index_of(schema, input.name)].type;
  values_.push_back({input, type, std::move(program), record_size_});
  record_size_ += input.source == expr::Source::kNear ? 2 : 1;
}

size_t Witnesses::index_of_value(const Input& input) const {
  return std::ranges::find(values_, input, &Value::input) - values_.begin();
}

std::vector<Witnesses::Record> Witnesses::records_of(const Tuples& pairs) const {
  std::vector records(pairs.size(), Record(record_size_));
  for (const Value& value : values_) {
    const expr::Values bound = pairs.bind(value.program).front();
    const size_t bytes = width(value.type);
    for (size_t pair = 0; pair < records.size(); ++pair) {
      std::memcpy(&records[pair][value.at], static_cast<const char*>(bound.data) + pair * bytes, bytes);
      if (bound.valid != nullptr) records[pair][value.at + 1] = bound.valid[pair] == 0;
    }
  }
  return records;
}

template <class T>
T Witnesses::value_of(const Record& witness, const Input& input) const {
  return value_of<T>(witness, values_[index_of_value(input)]);
}

template <class T>
T Witnesses::value_of(const Record& witness, const Value& value) {
  return visit_type(value.type, [&]<class Stored>(Stored stored) {
    if constexpr (std::is_arithmetic_v<Stored>) {
      std::memcpy(&stored, &witness[value.at], sizeof(stored));
      return static_cast<T>(stored);
    } else {
      return T{};
    }
  });
}

double Witnesses::number_of(const Record& witness, const Input& input) const {
  return value_of<double>(witness, input);
}

std::function<double(const Witnesses::Record&)> Witnesses::numbers_of(const Input& input) const {
  return [&value = values_[index_of_value(input)]](const Record& witness) {
    return value_of<double>(witness, value);
  };
}

Nanos Witnesses::time_of(const Record& witness) const {
  return value_of<Nanos>(witness, values_[prompt_time_]);
}

ProbeVolume::Point Witnesses::place_of(const Record& witness, Subject member) const {
  ProbeVolume::Point place;
  for (size_t axis = 0; axis < place.size(); ++axis)
    place[axis] = value_of<double>(witness, axis_of(member, axis));
  return place;
}

bool Witnesses::is_date(const Record& witness, const Value& value) const {
  if (value.type != Type::kInt64 && value.type != Type::kUInt64) return false;
  const double number = number_of(witness, value.input);
  return value.input.name != "event" && number > expr::kExactInFloat &&
         std::abs(number - static_cast<double>(time_of(witness))) < expr::kExactInFloat;
}

Bytes Witnesses::moved(const Record& witness, const Value& value, std::span<const Move> moves,
                       std::optional<Subject> placed, const RunStarts& runs) const {
  const Input& input = value.input;
  Bytes bytes;
  if (is_run_or_time(input) || is_date(witness, value)) {
    const bool is_run = input.name == "run";
    const Nanos later = value_of<Nanos>(witness, is_run ? own_time(input.subject) : input) - time_of(witness);
    auto time = [later](const Move& move) { return shifted(move.time, later); };
    bytes = is_run ? column_of(moves, [&](const Move& move) { return runs.run_at(time(move)); })
                   : column_of(moves, time);
  } else if (placed && is_position(input)) {
    const size_t axis = input.name[0] - 'x';
    const double way = value_of<double>(witness, input) - place_of(witness, *placed)[axis];
    visit_type(value.type, [&]<class T>(T) {
      if constexpr (std::is_arithmetic_v<T>)
        bytes = column_of(moves, [&](const Move& move) { return stored_as<T>(move.place[axis] + way); });
    });
  }
  return bytes;
}

Bytes Witnesses::at_sites(const Record& witness, const Value& value, std::span<const Move> moves,
                          std::span<const Input> of_site) const {
  const auto column = std::ranges::find(of_site, value.input.name, &Input::name);
  if (column == of_site.end() || value.input.source != expr::Source::kColumn) return {};
  const size_t at = values_[index_of_value(*column)].at;
  const bool is_shared = witness[at] == witness[value.at];
  if (!is_shared && !is_position(value.input)) return {};
  const double way = number_of(witness, value.input) - number_of(witness, *column);
  Bytes bytes;
  visit_type(value.type, [&]<class T>(T) {
    if constexpr (std::is_arithmetic_v<T>) {
      bytes = column_of(moves, [&](const Move& move) {
        T each{};
        std::memcpy(&each, &(*move.site)[at], sizeof(each));
        return is_shared ? each : stored_as<T>(static_cast<double>(each) + way);
      });
    }
  });
  return bytes;
}

Indices Witnesses::passing(const Record& witness, std::span<const Move> moves, std::optional<Subject> placed,
                           const RunStarts& runs, std::span<const Input> of_site) const {
  static constexpr uint8_t kNull = 0;
  std::vector<Bytes> columns(cut_.inputs().size());
  std::vector<expr::Values> inputs;
  for (size_t index = 0; index < columns.size(); ++index) {
    const Value& value = values_[index];
    columns[index] = moved(witness, value, moves, placed, runs);
    if (columns[index].empty()) columns[index] = at_sites(witness, value, moves, of_site);
    if (columns[index].empty())
      inputs.push_back({.data = &witness[value.at],
                        .repeated = true,
                        .valid = value.input.source == expr::Source::kNear && witness[value.at + 1] != 0
                                     ? &kNull
                                     : nullptr});
    else
      inputs.push_back({columns[index].data()});
  }
  Indices passed;
  if (!moves.empty()) cut_.select(inputs, moves.size(), passed);
  return passed;
}

}  // namespace corrow
