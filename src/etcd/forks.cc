#include "etcd/forks.h"

namespace corrow::etcd {
namespace {

// A member that has a leader reports no log, and gets ever further.
bool is_beyond(const Report& report, const Fork& fork) {
  return report.leader() != 0 || end_of(report.log()) > fork.end;
}

}  // namespace

LogEnd end_of(const Log& log) { return {log.last_term(), log.last_index()}; }

std::set<Fork> from_message(const Forks& forks) {
  std::set<Fork> all;
  for (const Forks::End& end : forks.ends())
    all.emplace(end.number(), LogEnd(end.term(), end.index()), end.follows());
  return all;
}

Forks to_message(const std::set<Fork>& forks) {
  Forks message;
  for (const auto& [number, at, follows] : forks) {
    Forks::End& end = *message.add_ends();
    end.set_number(number);
    end.set_term(at.first);
    end.set_index(at.second);
    end.set_follows(follows);
  }
  return message;
}

std::set<Fork> forks_taken(const Report& report) {
  std::set<Fork> forks = from_message(report.forks());
  std::erase_if(forks, [&](const Fork& fork) { return !is_beyond(report, fork); });
  return forks;
}

Fork last_fork(const Report& report) {
  const std::set<Fork> taken = forks_taken(report);
  return taken.empty() ? Fork() : *taken.rbegin();
}

// A member that ran 0.7.0 at the time kept only the declaration's number. A declaration that 0.7.0 made has
// no fork at all, and is the later one unless a fork follows it.
bool was_given_up(const Report& other, const Report& taker) {
  const std::set<Fork> told = from_message(other.forks());
  const std::set<Fork> taken = forks_taken(taker);
  if (told.empty() && other.declaration() != 0 &&
      !std::ranges::contains(taken, other.declaration(), &Fork::follows))
    return false;
  return other.declaration() != taker.declaration() && std::ranges::any_of(taken, [&](const Fork& fork) {
           return is_beyond(other, fork) && !told.contains(fork);
         });
}

bool is_overtaken(const Report& other, const Report& taker) {
  return other.generation() == taker.generation() && last_fork(other) < last_fork(taker) &&
         was_given_up(other, taker);
}

// Release 0.7.0 may start a lost voter beside the others, without telling it. Their seats then show that.
bool keeps_apart(const Report& node, const Report& leader, const std::vector<Seat>& seats) {
  return is_overtaken(leader, node.served()) &&
         !std::ranges::contains(seats, node.served().declaration(), &Seat::declaration);
}

}  // namespace corrow::etcd
