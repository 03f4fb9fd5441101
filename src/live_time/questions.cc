#include "live_time/questions.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/steps.h"

namespace corrow {

void warn(Json& report, const Json& warning) {
  if (!std::ranges::contains(report["warnings"], warning)) report["warnings"].push_back(warning);
}

std::string joined(const SpecEntry& written, std::span<const std::string> more) {
  std::string cut = written.given() ? written.expression().text : "";
  cut = std::ranges::all_of(cut, [](unsigned char letter) { return std::isspace(letter); })
            ? "true"
            : std::format("({})", cut);
  for (const std::string& each : more) cut += " and " + each;
  return cut;
}

Questions::Group& Questions::group(const Json& keys) {
  std::string text = keys.dump();
  take_steps(text.size());
  return groups_.try_emplace(std::move(text), keys).first->second;
}

Questions::Question& Questions::add(Group& group, const Json& changes, const std::string& label) {
  const auto [entry, is_new] = group.questions.try_emplace(changes.dump(), group, changes, label);
  take_steps(entry->first.size());
  if (is_new) group.unasked.push_back(&entry->second);
  return entry->second;
}

void Questions::ask_all(size_t most_at_once, Json& whole) {
  for (Group& group : groups_ | std::views::values) {
    const std::vector<Question*> questions = std::exchange(group.unasked, {});
    for (const auto some : questions | std::views::chunk(most_at_once)) ask(some, whole);
  }
}

// A sweep that is refused is asked for in halves, which ends either in answers or at the search that is to
// blame.
void Questions::ask(std::span<Question* const> some, Json& whole) const {
  Json request = request_, report;
  request.update(some[0]->group.keys);
  if (some.size() == 1)
    request["search"].update(some[0]->changes);
  else
    for (const Question* question : some) request["sweep"].push_back(question->changes);
  try {
    report = ask_(request, nullptr);
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    if (some.size() > 1) {
      ask(some.first(some.size() / 2), whole);
      return ask(some.subspan(some.size() / 2), whole);
    }
    throw Error(Fault::kInput, some[0]->label + error.what());
  }
  for (const Json& warning : report["warnings"]) warn(whole, warning);
  whole["entries"] = std::max(whole["entries"], report["entries"]);
  whole["final_until"] = std::min(whole["final_until"], report["final_until"]);
  for (const auto [place, question] : std::views::enumerate(some))
    question->report = std::move(some.size() == 1 ? report : report["sweep"][place]);
}

}  // namespace corrow
