#include "volumes/reader.h"

#include <algorithm>

namespace corrow::cluster {
namespace {

constexpr int kTries = 3;
constexpr Duration kLatestRetry = 5s;

// Keeps this node's copy of the last object open. Any copy will do, since the caller has the checksum.
class Session : public ByteSource {
 public:
  Session(Reader& reader, ReadState& state) : reader_(reader), state_(state) {}

  void read(const Address& address, std::span<char> out) override {
    const FragmentId id{address.volume, address.object, address.fragment};
    if (std::exchange(last_, id) != id) file_ = own_copy(id);
    if (file_ && state_.holder.read(*file_, {id, address.offset, address.length, address.checksum}, out))
      return;
    file_.reset();
    reader_.read(address, out);
  }

 private:
  std::optional<FragmentFile> own_copy(FragmentId id) {
    try {
      return state_.context.store.open(id);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  Reader& reader_;
  ReadState& state_;
  FragmentId last_;
  std::optional<FragmentFile> file_;
};

}  // namespace

const Want* Reader::find_volumes(std::span<Want> wants) {
  const CatalogView view = state_.context.catalog.view();
  std::map<uint64_t, VolumePtr> found;
  for (Want& want : wants) {
    const FragmentId& id = want.range.id;
    const auto [at, fresh] = found.try_emplace(id.volume);
    if (fresh) at->second = view.get<Volume>(volume_key(id.volume));
    if (!at->second || !contains(at->second->committed(), id.object)) return &want;
    want.volume = at->second;
  }
  return nullptr;
}

bool Reader::gather(std::span<Want> wants) {
  const auto start = Clock::now();
  for (int tries = 1;; ++tries) {
    const Gather::Result result = Gather(state_, wants).run();
    if (result == Gather::Result::kFilled) return true;
    if (result == Gather::Result::kCutOff || tries == kTries || Clock::now() - start > kLatestRetry)
      return false;
    state_.context.catalog.sync();
    if (find_volumes(wants)) return false;
  }
}

void Reader::read_many(std::span<const Address> addresses, std::span<const std::span<char>> out) {
  check(addresses.size() == out.size(), "each address has its room");
  std::vector<Want> wants;
  wants.reserve(addresses.size());
  for (const auto& [address, room] : std::views::zip(addresses, out)) {
    check(room.size() >= address.length, "each address has its room");
    const FragmentId id{address.volume, address.object, address.fragment};
    wants.push_back(
        {.range = {id, address.offset, address.length, address.checksum}, .out = room.first(address.length)});
  }
  const Want* unknown = find_volumes(wants);
  if (unknown) {
    state_.context.catalog.sync();
    unknown = find_volumes(wants);
  }
  if (unknown || std::ranges::any_of(wants, [](const Want& want) {
        return want.range.id.index >= want.volume->data_fragments();
      })) {
    fail(Fault::kInput,
         "an address names nothing that this cluster stores; take addresses from its searches");
  }
  if (gather(wants)) return;
  const Want& unread = *std::ranges::find(wants, kUnreadable, &Want::outcome);
  const FragmentId& lost = unread.range.id;
  if (contains(unread.volume->written_off(), lost.object)) {
    fail(
        Fault::kConflict,
        "object {} of volume {:016x} was lost with its disks, and is written off; leave its run out, or have "
        "that run reprocessed",
        lost.object, lost.volume);
  }
  fail(Fault::kRetry,
       "object {} of volume {:016x} is out of reach: too many of its holders are down or lack it",
       lost.object, lost.volume);
}

std::unique_ptr<ByteSource> Reader::session() { return std::make_unique<Session>(*this, state_); }

void Reader::read(const Address& address, std::span<char> out) {
  try {
    read_many({&address, 1}, {&out, 1});
  } catch (const Error& error) {
    if (error.fault() != Fault::kInput) throw;
    fail(Fault::kRetry, "object {} of volume {:016x} is no longer stored", address.object, address.volume);
  }
}

}  // namespace corrow::cluster
