#include "writing/notes.h"

#include <spdlog/spdlog.h>

#include "catalog/restore.h"
#include "volumes/label.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// A long backlog goes in several notes. One change is never split.
constexpr size_t kNoteBytes = 4 << 20;

uint64_t noted_revision(const CatalogView& view, const std::string& dataset) {
  const auto noted = view.get<pb::Noted>(key::noted(dataset));
  return noted ? noted->revision() : 0;
}

std::string run_note_key(VersionId id, ObjectId note) {
  return std::format("{}{:016x}-{}", key::run_notes(id), note.volume, note.number);
}

Bytes serialise(Context& context, pb::Note& note) {
  note.set_epoch(epoch_of(context.catalog.view()));
  return note.SerializeAsString();
}

// Takes a view for each run, so that a large load holds up no one.
pb::Note describe_changes(Catalog& catalog, const std::string& dataset, uint64_t first) {
  const auto change_at = [&](uint64_t revision) {
    return catalog.view().read<pb::Change>(key::change(dataset, revision));
  };
  pb::Note note;
  note.set_dataset(dataset);
  uint64_t parent = first > 1 ? change_at(first - 1)->secret() : 0;
  size_t bytes = 0;
  for (uint64_t revision = first; bytes < kNoteBytes; ++revision) {
    const auto change = change_at(revision);
    if (!change) break;
    pb::Note::Step& step = *note.add_steps();
    step.set_revision(revision);
    step.set_parent(std::exchange(parent, change->secret()));
    *step.mutable_change() = *change;
    for (const pb::Change::Run& run : change->runs()) {
      if (run.version() != 0)
        bytes += (*note.add_runs() = describe_run(catalog.view(), {run.write(), run.run()})).ByteSizeLong();
    }
  }
  return note;
}

}  // namespace

pb::Note::Run describe_run(const CatalogView& view, VersionId id) {
  pb::Note::Run run;
  run.set_write(id.write);
  run.set_run(id.run);
  const auto saved = view.read<pb::Version>(key::version(id));
  check(saved != nullptr, "a run that is noted has its version's record");
  pb::Version& version = *run.mutable_version() = *saved;
  version.clear_recorded();
  version.clear_paged_intervals();
  for (const Interval& on : recorded_of(view, id, *saved)) *version.add_recorded() = to_record(on);
  view.scan<pb::Segment>(key::segments(id),
                         [&](const std::string&, const auto& segment) { *run.add_segments() = *segment; });
  return run;
}

void label_segment(Context& context, EncodedSegment& segment, pb::Note note, uint64_t first_row) {
  *note.mutable_segment() = to_record(segment.info, first_row);
  cluster::append_label(segment.bytes, serialise(context, note));
}

ObjectId write_note(Context& context, pb::Note note, const Persistence& persistence) {
  Bytes object;
  cluster::append_label(object, serialise(context, note));
  return context.writer.write_segment(object, 0, persistence);
}

void put_run_note(Transaction& transaction, VersionId id, ObjectId note) {
  transaction.put(run_note_key(id, note), to_record(note));
}

std::vector<ObjectId> some_run_notes(const CatalogView& view, VersionId id) {
  std::vector<ObjectId> notes;
  view.scan<pb::Object>(key::run_notes(id), [&](const std::string&, const auto& note) {
    if (notes.size() < Kv::kMaxOperations / 4) notes.push_back(from_record(*note));
  });
  return notes;
}

void drop_run_notes(Transaction& transaction, VersionId id, std::span<const ObjectId> notes) {
  for (const ObjectId& note : notes) {
    transaction.erase(run_note_key(id, note));
    release_object(transaction, note);
  }
}

void keep_note(Context& context, const pb::Note& note) {
  write_and_commit(
      context, [&] { return std::vector{write_note(context, note)}; }, [](Transaction&) { return true; });
}

void note_changes(Context& context, const std::string& dataset, std::optional<uint64_t> revision,
                  const Persistence& persistence) {
  if (!revision) revision = latest_revision(context.catalog.view(), dataset);
  const auto noted = [&] { return noted_revision(context.catalog.view(), dataset); };
  if (noted() >= revision) return;
  std::lock_guard lock(context.noting);
  for (uint64_t from = noted(); from < revision; from = noted()) {
    const pb::Note note = describe_changes(context.catalog, dataset, from + 1);
    // A note that another node has overtaken is committed too, since an uncommitted object costs a volume.
    write_and_commit(
        context, [&] { return std::vector{write_note(context, note, persistence)}; },
        [&](Transaction& transaction) {
          const auto saved = transaction.get<pb::Noted>(key::noted(dataset));
          pb::Noted next;
          next.set_revision(from + note.steps_size());
          if (!saved || saved->revision() < next.revision())
            transaction.put(key::noted(dataset), std::move(next));
          return true;
        });
  }
}

void if_disks_allow(const std::function<void()>& write_notes) {
  try {
    write_notes();
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
    spdlog::warn("a change is in the catalog, but has no note on the disks: {}", error.what());
  }
}

void NoteBacklog::upkeep() {
  const auto before = std::exchange(behind_, {});
  {
    const CatalogView view = context_.catalog.view();
    view.scan<pb::Head>(key::kHeads, [&](const std::string& key, const auto& head) {
      const std::string dataset = key.substr(key::kHeads.size());
      const std::pair place(dataset, noted_revision(view, dataset));
      if (place.second < head->revision())
        behind_[place] = before.contains(place) ? before.at(place) : Clock::now();
    });
  }
  for (auto& [place, since] : behind_) {
    if (Clock::now() - since < context_.patience()) continue;
    since = Clock::now();
    if_disks_allow([&] { note_changes(context_, place.first); });
  }
}

}  // namespace corrow::dataset
