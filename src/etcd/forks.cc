#include "etcd/forks.h"

namespace corrow::etcd {

Fork end_of(const Log& log) { return {log.last_term(), log.last_index()}; }

std::set<Fork> from_message(const Forks& forks) {
  std::set<Fork> all;
  for (const Forks::End& end : forks.ends()) all.emplace(end.term(), end.index());
  return all;
}

Forks to_message(const std::set<Fork>& forks) {
  Forks message;
  for (const auto& [term, index] : forks) {
    Forks::End& end = *message.add_ends();
    end.set_term(term);
    end.set_index(index);
  }
  return message;
}

std::optional<Fork> fork_taken(const Report& report) {
  const std::set<Fork> forks = from_message(report.forks());
  const auto beyond = forks.lower_bound(end_of(report.log()));
  return beyond == forks.begin() ? std::nullopt : std::optional(*std::prev(beyond));
}

// A member that ran 0.7.0 at the time kept only the declaration's number.
bool was_given_up(const Report& other, const Report& taker) {
  const auto fork = fork_taken(taker);
  return fork && end_of(other.log()) > *fork && !from_message(other.forks()).contains(*fork) &&
         other.declaration() != taker.declaration();
}

}  // namespace corrow::etcd
