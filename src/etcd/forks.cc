#include "etcd/forks.h"

namespace corrow::etcd {

LogEnd end_of(const Log& log) { return {log.last_term(), log.last_index()}; }

std::set<Fork> from_message(const Forks& forks) {
  std::set<Fork> all;
  for (const Forks::End& end : forks.ends()) all.emplace(end.number(), LogEnd(end.term(), end.index()));
  return all;
}

Forks to_message(const std::set<Fork>& forks) {
  Forks message;
  for (const auto& [number, at] : forks) {
    Forks::End& end = *message.add_ends();
    end.set_number(number);
    end.set_term(at.first);
    end.set_index(at.second);
  }
  return message;
}

std::optional<Fork> fork_taken(const Report& report) {
  std::optional<Fork> taken;
  for (const Fork& fork : from_message(report.forks())) {
    if (end_of(report.log()) > fork.second) taken = fork;
  }
  return taken;
}

// A member that ran 0.7.0 at the time kept only the declaration's number.
bool was_given_up(const Report& other, const Report& taker) {
  const auto fork = fork_taken(taker);
  return fork && end_of(other.log()) > fork->second && !from_message(other.forks()).contains(*fork) &&
         other.declaration() != taker.declaration();
}

}  // namespace corrow::etcd
