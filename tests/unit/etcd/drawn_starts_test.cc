// The real Starter gives its orders to a model of the machines and of etcd. The judge knows nothing of marks,
// forks or ranks: only which commits were acknowledged, which histories have served, and what the operator
// did.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "etcd/starter.h"
#include "support/errors.h"

namespace corrow::etcd {
namespace {

constexpr size_t kFaults = 2;

struct Disk {
  Report stored;          // All that a report takes from the disk.
  std::set<int> commits;  // In its log.
  uint64_t history = 0;   // Of its log. Only the judge reads this.
};

struct Machine {
  Disk disk, image;
  bool on = true;
  bool faulty = false;    // Its disk has gone back, and it has not served since.
  bool forgot = false;    // It has served since, but may lack a number that was reserved in vain.
  bool declared = false;  // Lost, and nothing has served since.
  bool running = false;
  uint64_t ticket = 0;
};

struct Tally {
  int starts = 0, declarations = 0, restores = 0, fenced = 0, owed = 0;
};

class Site final : public Transport {
 public:
  Site(uint32_t seed, Tally& tally) : random_(seed), tally_(tally), machines_(7 + draw(9)) {
    options_.cluster_id = "drawn";
    options_.founders = {0, 1, 2, 3, 4};
    seats_ = machines_.size() >= 9 && draw(2) ? 9 : 5;
    for (NodeId node = 0; node < machines_.size(); ++node) directory_.add({.id = node, .host = "trial"});
    Order founding;
    for (const NodeId node : options_.founders) founding.add_seats()->set_node(node);
    for (const NodeId node : options_.founders) begin_log(node, founding);
    run();
  }

  // A power cut, some faults, and a try to start. Those that were declared lost return like any other.
  void step() {
    clock_ += clocks_run_ ? 60 : 0;
    for (Machine& machine : machines_) machine.running = false;
    for (size_t harms = draw(3); harms > 0; --harms) harm(machines_[draw(machines_.size())]);
    const bool is_owed = switch_on();
    const size_t act = !is_owed ? draw(8) : restore_is_due_ ? 6 : 0;  // The operator repeats a restore.
    calls_left_ = is_owed || draw(3) ? -1 : static_cast<int>(draw(5 * machines_.size()));
    std::optional<Error> error;
    if (act < 4) {
      error = error_of([&] { starter(any_of_those_on()).start_now(); });
      tally_.fenced += error && std::string_view(error->what()).contains("a start needs");
    } else if (act < 6) {
      error = declare();
    } else if (act == 6) {
      error = restore();
    } else {
      error = error_of([&] { starter(any_of_those_on()).found(); });
    }
    const int served = tally_.starts;
    if (calls_left_ != 0) run(is_owed);
    tally_.owed += is_owed;
    EXPECT_TRUE(!is_owed || tally_.starts > served) << (error ? error->what() : "no leader");
  }

 private:
  size_t draw(size_t below) { return random_() % below; }
  Starter starter(NodeId self) {
    options_.self = self;
    return {options_, directory_, supervisors_};
  }
  std::vector<NodeId> those(const std::function<bool(const Machine&)>& holds) {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < machines_.size(); ++node)
      if (holds(machines_[node])) nodes.push_back(node);
    std::ranges::shuffle(nodes, random_);
    return nodes;
  }
  NodeId any_of_those_on() { return those(&Machine::on).front(); }

  void harm(Machine& machine) {
    if (!machine.faulty && those(&Machine::faulty).size() == kFaults) return;
    machine.faulty = true;
    machine.disk = draw(2) ? machine.image : Disk();
    numbers_may_clash_ |=
        those([](const Machine& each) { return each.faulty || each.forgot; }).size() > kFaults;
  }

  // True if the fault model promises this start.
  bool switch_on() {
    const std::vector<NodeId> all = those([](const Machine&) { return true; });
    const size_t way = draw(5);
    const size_t off = way == 0 ? 0 : way == 1 ? kFaults : draw(machines_.size());
    for (const auto [place, node] : std::views::enumerate(all))
      machines_[node].on = std::cmp_greater_equal(place, off);
    if (way == 4) {  // The voters of some earlier time come first.
      for (const Seat& seat : past_voters_[draw(past_voters_.size())].seats())
        machines_[seat.node()].on = true;
    }
    const bool may_lack_two = past_voters_.back().seats_size() == 9 && !was_cut_short_;
    if (numbers_may_clash_) return false;
    if (restore_is_due_) return way == 0;
    const auto has_failed = [](const Machine& each) { return each.faulty || each.declared; };
    if (operator_has_acted_)
      return way == 0 && std::cmp_less_equal(std::ranges::count_if(machines_, has_failed), kFaults);
    return way == 0 || (way == 1 && may_lack_two);
  }

  std::optional<Error> declare() {
    const std::set<NodeId> lost(std::from_range, those(std::not_fn(&Machine::on)));
    const auto error = as_operator([&] { starter(any_of_those_on()).declare_lost(lost); });
    for (const NodeId node : lost) machines_[node].declared |= !error || error->fault() == Fault::kRetry;
    return error;
  }

  std::optional<Error> restore() {
    std::vector<NodeId> founders = those(&Machine::on);
    if (founders.size() < options_.founders.size()) return std::nullopt;
    founders.resize(options_.founders.size());
    options_.founders = founders;
    for (const NodeId node : founders) machines_[node].disk.stored.set_backup(1);
    last_restored_.reset();
    const auto error = as_operator([&] { starter(founders.front()).start_now(); });
    restore_is_due_ |= !error || error->fault() == Fault::kRetry;
    for (Machine& machine : machines_) machine.disk.stored.clear_backup();
    return error;
  }

  // One that is refused changes nothing.
  std::optional<Error> as_operator(const std::function<void()>& command) {
    const auto error = error_of(command);
    if (error && error->fault() != Fault::kRetry) return error;
    operator_has_acted_ = true;
    was_cut_short_ = true;
    return error;
  }

  void serve(std::string, Handler) override {}
  void close() override {}
  void call(NodeId to, std::string_view method, Bytes request, Duration, std::stop_token,
            OnReply done) override {
    Order order;
    const bool arrives =
        calls_left_ != 0 && machines_[to].on && method == kOrderMethod && order.ParseFromString(request);
    calls_left_ -= calls_left_ > 0;
    if (!arrives || (order.kind() != Order::REPORT && order.ticket() != machines_[to].ticket))
      return done(std::unexpected(Error(Fault::kRetry, "no answer")));
    if (order.kind() != Order::REPORT) obey(to, order);
    Report report = machines_[to].disk.stored;
    report.set_cluster(options_.cluster_id);
    report.set_generation_by_clock(clock_);
    report.set_ticket(machines_[to].ticket);
    report.set_running(machines_[to].running);
    done(report.SerializeAsString());
  }

  void obey(NodeId node, const Order& order) {
    Machine& machine = machines_[node];
    Report& stored = machine.disk.stored;
    ++machine.ticket;
    machine.running = false;
    EXPECT_NE(order.kind(), Order::FOUND);
    stored.set_highest_generation(std::max(stored.highest_generation(), order.generation()));
    if (order.mark().number() > stored.mark().number()) *stored.mutable_mark() = order.mark();
    if (order.kind() == Order::ERASE) erase(machine, order.generation());
    if (order.kind() == Order::RESTORE) begin_log(node, order);
    if (order.kind() == Order::RESTORE) last_restored_ = order.token();
    if (order.kind() != Order::RESUME) return;
    machine.running = true;
    *stored.mutable_forks() = order.forks();
    if (order.declaration() != 0) stored.set_declaration(order.declaration());
  }

  static void erase(Machine& machine, uint32_t generation) {
    Report& stored = machine.disk.stored;
    stored.clear_log();
    stored.clear_forks();
    stored.clear_declaration();
    stored.set_generation(generation);
    machine.disk.commits.clear();
  }

  void begin_log(NodeId node, const Order& order) {
    Machine& machine = machines_[node];
    erase(machine, order.generation());
    machine.running = true;
    machine.disk.history = order.token();
    Log& log = *machine.disk.stored.mutable_log();
    log.set_member(order.token() + node + 1);
    log.set_last_term(1);
    Voters& voters = *log.add_voters();
    for (Seat seat : order.seats()) {
      seat.set_member(order.token() + seat.node() + 1);
      *voters.add_seats() = seat;
    }
  }

  Log& log_of(NodeId node) { return *machines_[node].disk.stored.mutable_log(); }
  Voters& voters() { return *log_of(leader_).mutable_voters(0); }

  // The running voters of `candidate`'s log that would vote for it.
  std::vector<NodeId> backers(NodeId candidate) {
    std::vector<NodeId> nodes;
    for (const Seat& seat : log_of(candidate).voters(0).seats()) {
      if (machines_[seat.node()].running && log_of(seat.node()).member() == seat.member() &&
          end_of(log_of(seat.node())) <= end_of(log_of(candidate)))
        nodes.push_back(seat.node());
    }
    return nodes;
  }

  // An entry reaches a bare quorum, or more.
  void append() {
    Log& log = log_of(leader_);
    log.set_last_term(log.term());
    log.set_last_index(log.last_index() + 1);
    std::vector<NodeId> followers = backers(leader_);
    std::erase(followers, leader_);
    std::ranges::shuffle(followers, random_);
    if (draw(2)) followers.resize(std::min(followers.size(), quorum(voters().seats_size()) - 1));
    for (const NodeId node : followers) copy_to(node, log_of(node).member());
  }

  void copy_to(NodeId node, uint64_t member) {
    log_of(node) = log_of(leader_);
    log_of(node).set_member(member);
    machines_[node].disk.commits = machines_[leader_].disk.commits;
    machines_[node].disk.history = machines_[leader_].disk.history;
  }

  void admit(NodeId node) {
    const Report& leader = machines_[leader_].disk.stored;
    Machine& machine = machines_[node];
    erase(machine, leader.generation());
    machine.disk.stored.set_declaration(leader.declaration());
    *machine.disk.stored.mutable_forks() = leader.forks();
    machine.running = true;
    Seat& seat = *voters().add_seats();
    seat.set_node(node);
    seat.set_member(random_() | 1ULL << 40);
    copy_to(node, seat.member());
    append();
  }

  void unseat(NodeId node) {
    auto& seats = *voters().mutable_seats();
    seats.erase(std::ranges::find(seats, node, &Seat::node));
    machines_[node].running = false;
    append();
  }

  bool has_seat(NodeId node) { return std::ranges::contains(voters().seats(), node, &Seat::node); }

  // One change at a time, until all seats are with running members, some of them new.
  void renew_seats() {
    for (const Voters before = voters(); const Seat& seat : before.seats()) {
      if (seat.node() == leader_ || (machines_[seat.node()].running && draw(3))) continue;
      std::vector<NodeId> spares = those(&Machine::on);
      std::erase_if(spares, [&](NodeId node) { return has_seat(node); });
      if (!spares.empty()) admit(spares.front());
      unseat(seat.node());
      if (spares.empty() && machines_[seat.node()].on) admit(seat.node());
    }
    for (const NodeId node : those(&Machine::on)) {
      if (voters().seats_size() < seats_ && !has_seat(node)) admit(node);
    }
    past_voters_.push_back(voters());
  }

  // Any member that etcd could elect leads. The power may fail again before it serves.
  void run(bool serves = true) {
    const std::vector<NodeId> running = those(&Machine::running);
    const auto elected = std::ranges::find_if(running, [&](NodeId node) {
      return std::ranges::contains(backers(node), node) &&
             backers(node).size() >= quorum(log_of(node).voters(0).seats_size());
    });
    if (elected == running.end()) return;
    leader_ = *elected;
    uint64_t term = 1;
    for (const NodeId node : backers(leader_)) term = std::max(term, log_of(node).term());
    for (const NodeId node : backers(leader_)) log_of(node).set_term(term + 1);
    append();
    if (!serves && draw(4) == 0) return;
    renew_seats();
    judge(machines_[leader_].disk);
    for (size_t more = 1 + draw(3); more > 0; --more) {
      for (Machine& machine : machines_)
        if (machine.on && draw(6) == 0) machine.image = machine.disk;
      machines_[leader_].disk.commits.insert(++last_commit_);
      append();
    }
    acknowledged_ = machines_[leader_].disk.commits;
    note_served();
  }

  // Some nodes are too slow to serve before the next power cut.
  void note_served() {
    const Report leader = machines_[leader_].disk.stored;
    for (Machine& machine : machines_) {
      if (!machine.on || draw(2)) continue;
      // A repair does not bring back a number that was reserved in vain. Only the clocks stand in for that.
      machine.forgot =
          (machine.forgot || machine.faulty) && (was_cut_short_ || restore_is_due_) && !clocks_run_;
      machine.faulty = false;
      machine.disk.stored.set_founded(true);
      Report& served = *machine.disk.stored.mutable_served();
      served.set_leader(1);
      served.set_generation(leader.generation());
      served.set_declaration(leader.declaration());
      *served.mutable_forks() = leader.forks();
    }
  }

  void judge(const Disk& leader) {
    const std::pair history(leader.history, leader.stored.declaration());
    const bool is_new = !std::ranges::contains(histories_, history);
    EXPECT_TRUE(is_new || history == histories_.back()) << "an overtaken history serves";
    EXPECT_TRUE(leader.commits == acknowledged_ || (is_new && operator_has_acted_)) << "commits are lost";
    if (is_new && !histories_.empty())
      ++(leader.history == histories_.back().first ? tally_.declarations : tally_.restores);
    restore_is_due_ &= leader.history != last_restored_;
    if (is_new) histories_.push_back(history);
    was_cut_short_ &= !is_new;
    operator_has_acted_ = false;
    for (Machine& machine : machines_) machine.declared = false;
    ++tally_.starts;
  }

  std::mt19937 random_;
  Tally& tally_;
  std::vector<Machine> machines_;
  EtcdOptions options_;
  Directory directory_;
  const Supervisors supervisors_{*this, "drawn"};
  const bool clocks_run_ = draw(2) == 0;
  uint32_t clock_ = 0;
  int seats_ = 0;
  int calls_left_ = -1;  // Until the power fails, if it does.
  NodeId leader_ = 0;
  std::vector<Voters> past_voters_;

  int last_commit_ = 0;
  std::set<int> acknowledged_;
  std::vector<std::pair<uint64_t, uint64_t>> histories_;  // That have served, in order.
  bool operator_has_acted_ = false;                       // Since anything last served.
  std::optional<uint64_t> last_restored_;  // The history of the last request, if it got that far.
  bool restore_is_due_ = false;            // One was begun, and its files taken away.
  bool was_cut_short_ = false;             // A command of the operator's has had no effect yet.
  bool numbers_may_clash_ = false;         // Then a start may be refused, but must still be right.
};

TEST(DrawnStarts, NoOvertakenHistoryServesAndEachPromisedStartSucceeds) {
  const auto level = spdlog::get_level();
  spdlog::set_level(spdlog::level::err);
  Tally tally;
  for (uint32_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    Site site(seed, tally);
    for (int step = 0; step < 40 && !HasFailure(); ++step) {
      SCOPED_TRACE(std::format("seed {}, step {}", seed, step));
      site.step();
    }
  }
  spdlog::set_level(level);
  std::cout << std::format("{} starts, {} promised, {} fenced; {} declarations, {} restores\n", tally.starts,
                           tally.owed, tally.fenced, tally.declarations, tally.restores);
  EXPECT_GT(std::min({tally.owed, tally.fenced, tally.declarations, tally.restores}), 100);
}

}  // namespace
}  // namespace corrow::etcd
