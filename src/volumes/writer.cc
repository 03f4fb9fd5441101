#include "volumes/writer.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "catalog/urgent.h"
#include "volumes/holder.h"
#include "volumes/upload.h"

namespace corrow::cluster {
namespace {

template <class Attempt>
auto persist(const OpenVolumes& volumes, const Persistence& persistence, Attempt attempt) {
  std::optional<Clock::time_point> deadline;
  for (int tries = 1;; ++tries) {
    volumes.require_disks();  // The caller would give up before it heard the cause.
    try {
      return attempt(persistence.urgent ? tries : kTriesThatLeaveLaggards + tries);
    } catch (const Error& error) {
      if (!deadline) deadline = Clock::now() + persistence.retry_for;
      if (error.fault() != Fault::kRetry || tries == persistence.most_tries || Clock::now() > *deadline ||
          persistence.gone())
        throw;
    }
    std::this_thread::sleep_for(std::min<Duration>(tries * tries * 2ms, 1s));
  }
}

// A volume has a slot in each rack. So if one has failed whole, each try would find another of its nodes.
void call_rack_of(Context context, NodeId silent) {
  const auto roster = context.map.roster();
  const std::string& rack = (*roster)[silent].rack;
  for (const auto& [node, state] : roster->nodes) {
    if (!rack.empty() && state.rack == rack && state.up)
      context.peers.call(node, Peers::kPingMethod, {}, 1s, {}, [](const Reply&) {});
  }
}

}  // namespace

ObjectId Writer::write(OpenVolumes& volumes, Code code, std::span<const std::string_view> fragments,
                       int tries, const Persistence& persistence) {
  std::optional<Urgent> urgent;  // For the opening of a volume.
  if (persistence.urgent) urgent.emplace();
  // Going round each node that is busy for a moment opens ever more volumes, and fills the disks unevenly.
  const Duration least_silence =
      persistence.urgent ? 0s : WritePatience(context_.peers.health(), tries, 0).silence;
  const Place place =
      volumes.reserve(code, fragments.back().size() * code.data, persistence.steady, least_silence);
  if (const auto failure =
          upload(context_.peers, stragglers_, persistence.urgent ? kPutMethod : kPutPatientMethod, place,
                 fragments, tries)) {
    ++context_.counters["writes_moved"];
    if (context_.peers.stalled(failure->node)) call_rack_of(context_, failure->node);
    spdlog::info("a write leaves node {}: {}", failure->node, failure->reason);
    fail(Fault::kRetry, "node {} did not take a write: {}", failure->node, failure->reason);
  }
  return place.object;
}

// Copies also serve while too few nodes are well for the code: they survive two failures as well. A slow
// node counts as well, since copies take twice the room until they are recoded.
Code Writer::raw_code() const {
  const Code code = code_for(*context_.map.roster(), context_.options);
  return code.data > 1 && packs_.fit_machines() >= code.width() ? code : Code();
}

// It survives as many losses as the packs that it points to.
ObjectId Writer::write_segment(std::string_view bytes, const Persistence& persistence) {
  check(bytes.size() < uint64_t{1} << 32, "a segment's offsets fit an address");
  return persist(segments_, persistence, [&](int tries) {
    return write(segments_, {.parity = raw_code().parity}, {&bytes, 1}, tries, persistence);
  });
}

ObjectWriter::Pack Writer::write_pack(std::span<const std::string_view> records, std::string_view label,
                                      const Persistence& persistence) {
  return persist(packs_, persistence, [&](int tries) {
    const Code code = raw_code();
    PackLayout layout = lay_out_pack(records, label, code);
    const std::vector<std::string_view> fragments(std::from_range, layout.fragments);
    const ObjectId object = write(packs_, code, fragments, tries, persistence);
    for (Address& address : layout.addresses) {
      address.volume = object.volume;
      address.object = object.number;
    }
    return Pack{object, std::move(layout.addresses)};
  });
}

}  // namespace corrow::cluster
