#include "etcd/log_reader.h"

#include <fcntl.h>
#include <isa-l/crc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/error.h"
#include "base/json.h"
#include "base/read_file.h"
#include "etcd/names.h"
#include "etcd_disk.pb.h"

namespace corrow::etcd {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSector = 512;
constexpr size_t kLargestRecord = 64 << 20;

uint32_t crc32c(const Bytes& bytes, uint32_t so_far = 0) {
  return ~crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())), bytes.size(),
                      ~so_far);
}

template <class Message>
Message parse(const Bytes& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) fail(Fault::kMissing, "a record does not parse");
  return message;
}

// A power cut in mid-write leaves whole sectors of the last record zero. etcd drops such a record.
bool is_torn(std::string_view record, size_t offset) {
  while (!record.empty()) {
    const std::string_view piece = record.substr(0, kSector - offset % kSector);
    if (piece.find_first_not_of('\0') == std::string_view::npos) return true;
    offset += piece.size();
    record.remove_prefix(piece.size());
  }
  return false;
}

// etcd's membership. It logs changes before it validates them, so this must refuse the same ones.
class Membership {
 public:
  void load_snapshot(const fs::path& path) {
    const auto file = parse<disk::SnapshotFile>(read_file(path, Fault::kMissing));
    if (crc32c(file.snapshot()) != file.crc()) fail(Fault::kMissing, "{} is damaged", path.string());
    Json folders =
        Json::parse(parse<disk::Snapshot>(file.snapshot()).store())["Root"]["Children"]["0"]["Children"];
    for (const auto& [id, folder] : folders["members"]["Children"].items()) {
      members_[std::stoull(id, nullptr, 16)] =
          Json::parse(folder["Children"]["raftAttributes"]["Value"].get<std::string>());
    }
    for (const auto& [id, mark] : folders["removed_members"]["Children"].items())
      removed_.insert(std::stoull(id, nullptr, 16));
  }

  void apply(const disk::MemberChange& change) {
    const uint64_t id = change.member();
    if (change.type() == disk::MemberChange::REMOVE) {
      if (members_.erase(id) != 0) removed_.insert(id);
      return;
    }
    const Json member = Json::parse(change.context());
    auto clashes = [&](const Json& other) {
      return other.at("peerURLs") == member.at("peerURLs") || (is_learner(other) && is_learner(member));
    };
    if (change.type() == disk::MemberChange::UPDATE) {
      if (members_.contains(id)) members_[id]["peerURLs"] = member.at("peerURLs");
    } else if (member.value("isPromote", false)) {
      if (members_.contains(id)) members_[id]["isLearner"] = false;
    } else if (!removed_.contains(id) && std::ranges::none_of(members_ | std::views::values, clashes)) {
      members_.emplace(id, member);
    }
  }

  Voters voters(const Directory& directory) const {
    Voters voters;
    for (const auto& [id, member] : members_) {
      if (is_learner(member)) continue;
      Seat& seat = *voters.add_seats();
      seat.set_member(id);
      seat.set_node(node_at(directory, member.at("peerURLs").at(0)));
      seat.set_parked(member.at("peerURLs").at(0) == parking_url(seat.node()));
    }
    return voters;
  }

 private:
  static bool is_learner(const Json& member) { return member.value("isLearner", false); }

  std::map<uint64_t, Json> members_;
  std::set<uint64_t> removed_;
};

class LogReader {
 public:
  // Each record is its length (56 bits, then its padding in 3), the record, and padding. A zero length ends
  // the file.
  void read_segment(const fs::path& path, bool is_last) {
    std::ifstream file(path, std::ios::binary);
    uint64_t frame = 0;
    while (file.read(reinterpret_cast<char*>(&frame), sizeof(frame)) && frame != 0) {
      const size_t offset = file.tellg();
      const size_t length = frame & ((1ULL << 56) - 1);
      if (length > kLargestRecord) fail(Fault::kMissing, "{} is damaged at byte {}", path.string(), offset);
      Bytes bytes(length, '\0');
      const bool whole = file.read(bytes.data(), length).good();
      disk::Record record;
      if (!whole || !record.ParseFromString(bytes) || !continues_checksum(record)) {
        if (is_last && (!whole || is_torn(bytes, offset))) return;
        fail(Fault::kMissing, "{} is damaged at byte {}", path.string(), offset);
      }
      add(record);
      file.ignore((frame >> 56) & 7);
    }
  }

  Log finish(const fs::path& snapshots, const Directory& directory) {
    // As etcd does, start from the latest snapshot that is known to be committed.
    Membership membership;
    auto committed = [this](const disk::SnapshotMark& mark) { return mark.index() <= state_.commit(); };
    const disk::SnapshotMark base =
        std::ranges::max(marks_ | std::views::filter(committed), {}, &disk::SnapshotMark::index);
    if (base.index() > 0) {
      membership.load_snapshot(snapshots / std::format("{:016x}-{:016x}.snap", base.term(), base.index()));
    }
    if (base.index() > log_.last_index()) end_at(base.term(), base.index());
    for (const auto& [index, change] : changes_) {
      if (index <= base.index()) continue;
      if (index > state_.commit()) *log_.add_voters() = membership.voters(directory);
      membership.apply(change);
    }
    *log_.add_voters() = membership.voters(directory);
    log_.set_term(state_.term());
    return log_;
  }

 private:
  bool continues_checksum(const disk::Record& record) {
    const bool is_first = record.type() == disk::Record::CRC && crc_ == 0;
    crc_ = is_first ? record.crc() : crc32c(record.data(), crc_);
    return crc_ == record.crc();
  }

  void add(const disk::Record& record) {
    if (record.type() == disk::Record::METADATA) {
      log_.set_member(parse<disk::Metadata>(record.data()).member());
    } else if (record.type() == disk::Record::STATE) {
      state_ = parse<disk::State>(record.data());
    } else if (record.type() == disk::Record::SNAPSHOT) {
      marks_.push_back(parse<disk::SnapshotMark>(record.data()));
    } else if (record.type() == disk::Record::ENTRY) {
      // An entry replaces any earlier ones from its index on.
      const auto entry = parse<disk::Entry>(record.data());
      changes_.erase(changes_.lower_bound(entry.index()), changes_.end());
      if (entry.changes_members()) changes_[entry.index()] = parse<disk::MemberChange>(entry.data());
      end_at(entry.term(), entry.index());
    }
  }

  void end_at(uint64_t term, uint64_t index) {
    log_.set_last_term(term);
    log_.set_last_index(index);
  }

  Log log_;
  uint32_t crc_ = 0;
  disk::State state_;
  std::vector<disk::SnapshotMark> marks_{1};
  std::map<uint64_t, disk::MemberChange> changes_;
};

}  // namespace

std::optional<Log> read_log(const fs::path& data, const Directory& directory) {
  if (!fs::exists(data / "member/wal")) return std::nullopt;
  std::set<fs::path> segments;
  for (const auto& file : fs::directory_iterator(data / "member/wal")) {
    if (file.path().extension() == ".wal") segments.insert(file.path());
  }
  LogReader reader;
  for (const fs::path& segment : segments) reader.read_segment(segment, segment == *segments.rbegin());
  Log log = reader.finish(data / "member/snap", directory);
  return log.last_index() > 0 ? std::optional(log) : std::nullopt;
}

void uncache_log(const fs::path& data) {
  for (const fs::path& path : fs::directory_iterator(data / "member/wal")) {
    const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (file < 0) continue;  // It has just been purged.
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    close(file);
  }
}

}  // namespace corrow::etcd
