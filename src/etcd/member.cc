#include "etcd/member.h"

#include <spdlog/spdlog.h>

#include "base/address.h"
#include "base/error.h"
#include "base/json.h"
#include "base/read_file.h"
#include "etcd/connections.h"
#include "etcd/database_file.h"
#include "etcd/log_reader.h"
#include "etcd/member_command.h"
#include "etcd/seal.h"
#include "etcd/write_file.h"

namespace corrow::etcd {
namespace {

// In place of a backup: restore an empty catalog, and let the disks supply the rest.
constexpr std::string_view kNoBackup = "no backup\n";
namespace fs = std::filesystem;

constexpr int kMarksVersion = 1;
constexpr Duration kUnusableFor = 30s;
constexpr Duration kPauseAfterFailedDefragmenting = 10min;
constexpr int64_t kRoomForLog = 128 << 20;

bool has_quorum(Kv& kv) {
  try {
    kv.revision();
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Empty if a member could start from these files, and its log reaches `index`.
std::string damage_in(const fs::path& data, const Directory& directory, uint64_t index) try {
  if (!has_a_head(data / kDatabaseFolder / "db")) return "its database could not be opened again";
  return read_log(data, directory).value_or(Log()).last_index() < index ? "it lacks commits" : "";
} catch (const Error& error) {
  return error.what();
}

Json history_of(const Report& report) {
  return {{"leader", report.leader()},
          {"generation", report.generation()},
          {"declaration", report.declaration()},
          {"forks", from_message(report.forks())}};
}

Report from_history(const Json& history) {
  Report report;
  report.set_leader(history.at("leader"));
  report.set_generation(history.at("generation"));
  report.set_declaration(history.at("declaration"));
  *report.mutable_forks() = to_message(history.at("forks"));
  return report;
}

}  // namespace

Member::Member(const EtcdOptions& options, const Directory& directory, Client& client, Kv& kv)
    : options_(options),
      directory_(directory),
      client_(client),
      kv_(kv),
      data_(fs::path(options.directory) / "data"),
      marks_(fs::path(options.directory) / "marks"),
      given_backup_(fs::path(options.directory) / "restore.db"),
      taken_backup_(fs::path(options.directory) / "restoring.db"),
      disk_(fs::path(options.directory) / "probe") {
  fs::create_directories(options.directory);
  if (fs::exists(marks_)) load_marks();
  highest_generation_.note(generation_);
  load_backup();
  if (options.resume) resume();
}

void Member::load_backup() {
  const fs::path& path = fs::exists(given_backup_) ? given_backup_ : taken_backup_;
  if (!fs::exists(path)) return;
  backup_taken_ = path == taken_backup_;
  const Bytes backup = read_file(path, Fault::kMissing);
  // etcd keeps its members' names in the database, as JSON. Under another cluster's catalog, the nodes would
  // take all their objects for garbage.
  without_backup_ = backup == kNoBackup;
  if (!without_backup_ && !backup.contains(std::format(R"("name":"{}-)", options_.cluster_id)))
    fail(Fault::kInput, "{} is not a backup of this cluster's catalog; delete it", path.string());
  if (!without_backup_ && !is_intact(backup)) {
    fail(Fault::kInput, "{} is damaged; delete it, and restore another backup, or none", path.string());
  }
  backup_checksum_ = checksum(backup);
}

Report Member::obey(const Order& order) {
  if (order.sync()) sync_folder(data_ / kDatabaseFolder);
  std::lock_guard lock(mutex_);
  if (order.kind() == Order::REPORT) return make_report();
  if (order.ticket() != ticket_) fail(Fault::kRetry, "node {} has since had another order", options_.self);
  if (process_ || order.kind() != Order::STOP)
    spdlog::info("catalog: ordered to {}", Order::Kind_Name(order.kind()));
  stop();
  if (order.kind() == Order::ERASE) {
    erase_disk(order);
  } else if (order.kind() == Order::DEFRAGMENT) {
    defragment();
  } else if (order.kind() != Order::STOP) {
    start(order);
  } else {
    highest_generation_.note(order.generation());
    if (order.has_mark()) sync_mark(order.mark());
  }
  return make_report();
}

bool Member::poll() {
  std::unique_lock lock(mutex_);
  if (process_ && !process_->running()) {
    spdlog::warn("catalog: this node's member has ended");
    if (!has_answered_) unusable_until_ = Clock::now() + kUnusableFor;
    stop();
  }
  if (!process_) return true;
  const uint64_t ticket = ticket_;
  lock.unlock();

  Context context(1s);
  api::StatusResponse status;
  const bool answered = client_.link(options_.self).maintenance.Status(&context, {}, &status).ok();
  // A learner never campaigns, so it would name a dead leader for ever, and so prevent a cold start.
  if (answered && status.is_learner() && status.leader() != 0 && !has_quorum(kv_)) status.clear_leader();

  lock.lock();
  if (ticket != ticket_) return false;
  status_ = answered ? status : api::StatusResponse();
  has_answered_ |= answered;
  // Its syncs no longer make a commit safe, so it must not vote. It gets a new copy as after a crash.
  if (const auto harmed = has_answered_ ? files_.find_harmed(data_, process_->id()) : std::nullopt) {
    spdlog::warn("catalog: {} was deleted, replaced or cut short, so this node's member stops",
                 harmed->string());
    stop();
    return true;
  }
  if (status_.leader() == 0) return false;
  led_at_ = Clock::now();
  starts_ = 0;
  if (backup_taken_) drop_backup();
  log_is_current_ = false;
  if (!status_.is_learner() && disk_.verdict() != Report::SLOW) client_.favour_local();
  return true;
}

Duration Member::probe_disk() {
  if (std::lock_guard lock(mutex_); !process_) {
    disk_.rest();
    return {};
  }
  return disk_.sample();
}

void Member::scrub_log() {
  std::unique_lock lock(mutex_);
  if (status_.leader() == 0 || log_damaged_) return;
  const uint64_t ticket = ticket_;
  // It may hear of a commit a moment before it writes it.
  const uint64_t index = std::exchange(logged_index_, status_.committed_index());
  lock.unlock();

  uncache_log(data_);
  // etcd writes and purges meanwhile, so only what two readings find is damage.
  const std::string damage = damage_in(data_, directory_, index);
  if (damage.empty() || damage != damage_in(data_, directory_, index)) return;
  lock.lock();
  if (ticket != ticket_) return;
  spdlog::warn("catalog: the log of this node's member is damaged: {}", damage);
  log_damaged_ = true;
}

void Member::mark_served(const Report& leader) try {
  std::lock_guard lock(mutex_);
  const Report before = std::exchange(served_, from_history(history_of(leader)));
  if (history_of(before) != history_of(served_)) save_marks();
} catch (const std::exception& error) {
  spdlog::warn("catalog: {}", error.what());  // A node with a full disk still serves.
}

void Member::mark_founded() {
  std::lock_guard lock(mutex_);
  founded_ = true;
  if (!fs::exists(marks_) || read_file(marks_, Fault::kRetry) != encode_marks()) save_marks();
}

void Member::end_connections() {
  const NodeAddress self = directory_.find(options_.self).value();
  std::lock_guard lock(mutex_);
  if (process_) end_accepted_connections(process_->id(), {self.etcd_client_port, self.etcd_peer_port});
}

void Member::stop() {
  runs_ = false;
  process_.reset();
  files_ = {};
  logged_index_ = 0;
  log_damaged_ = false;
  status_.Clear();
  log_is_current_ = false;
  ticket_ = random_id();
}

void Member::start(const Order& order) {
  Order to_run = order;
  if (order.kind() == Order::RESTORE && without_backup_) to_run.set_kind(Order::FOUND);
  if (order.kind() == Order::FOUND || order.kind() == Order::RESTORE) to_run.clear_declaration();
  if (order.kind() == Order::RESUME && order.declaration() == 0) to_run.set_declaration(declaration_);
  const auto command = member_command(options_, directory_, data_, to_run);
  if (order.kind() == Order::JOIN || order.kind() == Order::FOUND) drop_backup();
  order.kind() == Order::RESUME ? sync_folder(data_ / kDatabaseFolder) : erase_disk(order);
  const std::set<Fork> forks = order.has_forks() ? from_message(order.forks()) : forks_;
  if (declaration_ != to_run.declaration() || forks_ != forks) {
    declaration_ = to_run.declaration();
    forks_ = forks;
    save_marks();
  }
  if (order.kind() == Order::RESTORE) take_backup();
  if (to_run.kind() == Order::RESTORE) {
    if (!Process(restore_command(options_, directory_, data_, order, taken_backup_), {}).wait())
      fail(Fault::kRetry, "can't restore {}", taken_backup_.string());
  }
  process_.emplace(command, member_environment(options_));
  runs_ = true;
  led_at_ = Clock::now();
  ++starts_;
  unusable_until_ = {};
  has_answered_ = false;
}

// After the old log has gone and before the new one exists, so a restore.db beside a log is a new request.
void Member::take_backup() {
  if (!backup_taken_) rename_file(given_backup_, taken_backup_);
  backup_taken_ = true;
}

void Member::drop_backup() {
  fs::remove(given_backup_);
  fs::remove(taken_backup_);
  backup_checksum_.reset();
  backup_taken_ = false;
}

// A running etcd 3.4 that defragments may put its old database over one that the leader has just sent it, and
// crashes if the disk fills. A stopped one risks neither. The disk is trusted, since this process had it all
// along.
void Member::defragment() {
  bool shrunk = false;
  try {
    shrunk = Process(defragment_command(options_, data_), {}).wait();
  } catch (const Error& error) {
    spdlog::warn("catalog: {}", error.what());
  }
  if (!shrunk) {
    spdlog::warn("catalog: this node's database could not be defragmented, and stays as it was");
    no_defragmenting_until_ = Clock::now() + kPauseAfterFailedDefragmenting;
  }
  resume();
}

void Member::resume() {
  Order order;
  order.set_kind(Order::RESUME);
  start(order);
}

void Member::sync_mark(const Mark& mark) {
  if (mark.number() >= mark_.number()) mark_ = mark;
  save_marks();
}

// The old log is gone before the new generation is recorded, so it can never pass for a newer one.
void Member::erase_disk(const Order& order) {
  const fs::path discarded = fs::path(data_) += ".old";
  fs::remove_all(discarded);
  if (fs::exists(data_)) fs::rename(data_, discarded);
  generation_ = order.generation();
  highest_generation_.note(generation_);
  declaration_ = 0;
  forks_.clear();
  save_marks();
  fs::remove_all(discarded);
}

void Member::load_marks() {
  const Bytes stored = read_file(marks_, Fault::kMissing);
  const std::optional<Bytes> content = unsealed("", stored);
  if (!content) {
    spdlog::warn("catalog: {} is damaged", marks_.string());
    founded_ = true;
    return;
  }
  const Json marks = Json::parse(*content);
  if (marks.at("version") != kMarksVersion)
    fail(Fault::kInput, "{} is from a later release", marks_.string());
  if (marks.at("cluster") != options_.cluster_id) {
    fail(Fault::kInput, "{} belongs to the cluster {}, not to {}", options_.directory,
         marks.at("cluster").get<std::string>(), options_.cluster_id);
  }
  generation_ = marks.at("generation");
  declaration_ = marks.value("declaration", uint64_t{0});
  forks_ = marks.value("forks", std::set<Fork>());
  founded_ = marks.at("founded");
  if (marks.contains("served")) served_ = from_history(marks["served"]);
  mark_.set_number(marks.value("mark", 0U));
  for (const NodeId node : marks.value("starters", std::vector<NodeId>())) mark_.add_nodes(node);
}

Bytes Member::encode_marks() const {
  const Json marks = {{"version", kMarksVersion},
                      {"cluster", options_.cluster_id},
                      {"generation", generation_},
                      {"declaration", declaration_},
                      {"forks", forks_},
                      {"founded", founded_},
                      {"served", history_of(served_)},
                      {"mark", mark_.number()},
                      {"starters", mark_.nodes()}};
  return sealed("", marks.dump());
}

void Member::save_marks() const {
  fs::create_directory(options_.directory);
  write_file(marks_, encode_marks());
}

Report Member::make_report() {
  Report report;
  report.set_ticket(ticket_);
  report.set_running(process_.has_value());
  report.set_starting(process_ && !has_answered_);
  report.set_starts(starts_);
  report.set_leaving(leaving_);
  report.set_disk(disk_.verdict());
  report.set_alarmed(!status_.errors().empty());
  report.set_member(status_.header().member_id());
  report.set_leader(status_.leader());
  report.set_revision(status_.header().revision());
  report.set_bytes(status_.bytes());
  report.set_bytes_in_use(status_.bytes_in_use());
  report.set_can_defragment(disk_.free_bytes() > 2 * status_.bytes_in_use() + kRoomForLog &&
                            Clock::now() > no_defragmenting_until_);
  report.set_generation(generation_);
  report.set_highest_generation(highest_generation_.get());
  report.set_generation_by_clock(generation_by_clock());
  report.set_declaration(declaration_);
  *report.mutable_forks() = to_message(forks_);
  if (served_.declaration() != 0 || served_.generation() > 0) *report.mutable_served() = served_;
  if (mark_.number() > 0) *report.mutable_mark() = mark_;
  report.set_cluster(options_.cluster_id);
  report.set_log_damaged(log_damaged_);
  report.set_etcd_series(options_.series);
  report.set_founded(founded_ || options_.has_served);
  if (backup_checksum_) report.set_backup(*backup_checksum_);
  report.set_backup_taken(backup_taken_);
  if (report.leader() != 0) return report;

  if (process_) report.set_leaderless_ms((Clock::now() - led_at_) / 1ms);
  // A member that has just started may not have written its log yet.
  if (!std::exchange(log_is_current_, true) || (process_ && !log_)) log_ = usable_log();
  if (log_ && Clock::now() > unusable_until_) *report.mutable_log() = *log_;
  return report;
}

std::optional<Log> Member::usable_log() const {
  try {
    return read_log(data_, directory_);
  } catch (const std::exception& error) {
    spdlog::warn("catalog: this node's log is unusable: {}", error.what());
    return std::nullopt;
  }
}

}  // namespace corrow::etcd
