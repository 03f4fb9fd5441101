#include "writing/notes.h"

#include <spdlog/spdlog.h>

#include "base/mandate.h"
#include "catalog/restore.h"
#include "membership/upgrade.h"
#include "volumes/label.h"
#include "writing/task_window.h"
#include "writing/writing.h"

namespace corrow::dataset {
namespace {

// A long backlog goes in several notes, and so do the runs of a large change.
constexpr size_t kNoteBytes = 4 << 20;
constexpr size_t kNotesInCommit = 32;
constexpr unsigned kParallelNotes = 8;

// `saved` may be null. Nothing counts as noted after a write-off, which may have given up any note.
pb::Noted noted_in(const Record* saved, Kv::Revision write_off) {
  if (const auto noted = saved ? saved->as<pb::Noted>() : nullptr; noted && noted->write_off() == write_off)
    return *noted;
  pb::Noted nothing;
  nothing.set_write_off(write_off);
  return nothing;
}

pb::Noted noted_of(const CatalogView& view, const std::string& dataset) {
  return noted_in(view.find(key::noted(dataset)), last_write_off(view));
}

std::string run_note_key(VersionId id, ObjectId note) {
  return std::format("{}{:016x}-{}", key::run_notes(id), note.volume, note.number);
}

Bytes serialise(Context& context, pb::Note& note) {
  note.set_epoch(epoch_of(context.catalog.view()));
  note.set_level(level_in_force(context.catalog.view()));
  return note.SerializeAsString();
}

// The log shows it, and its own note may be of an epoch whose notes are deleted.
void describe_removed_tag(const CatalogView& view, const std::string& dataset, const std::string& name,
                          pb::Note& note) {
  const auto tag = name.empty() ? nullptr : view.read<pb::Tag>(key::untagged(dataset, name));
  if (tag && !tag->snapshot().empty()) *note.add_tags() = named_tag(dataset, name, *tag);
}

// Takes a view for each run, so that a large load holds up no one. Runs beyond one note's size are kept
// first, in notes of their own.
pb::Note describe_changes(Context& context, const std::string& dataset, uint64_t first,
                          const Persistence& persistence) {
  const auto change_at = [&](uint64_t revision) {
    return context.catalog.view().read<pb::Change>(key::change(dataset, revision));
  };
  pb::Note note;
  note.set_dataset(dataset);
  uint64_t parent = first > 1 ? change_at(first - 1)->secret() : 0;
  size_t bytes = 0;
  size_t kept_bytes = 0;
  for (uint64_t revision = first; bytes < kNoteBytes; ++revision) {
    const auto change = change_at(revision);
    if (!change) break;
    pb::Note::Step& step = *note.add_steps();
    step.set_revision(revision);
    step.set_parent(std::exchange(parent, change->secret()));
    *step.mutable_change() = *change;
    describe_removed_tag(context.catalog.view(), dataset, change->removal().tag(), note);
    for (const pb::Change::Run& run : change->runs()) {
      if (run.version() == 0) continue;
      if (bytes - kept_bytes >= kNoteBytes) {
        pb::Note part;
        part.set_dataset(dataset);
        part.mutable_runs()->Swap(note.mutable_runs());
        keep_note(context, part, persistence);
        kept_bytes = bytes;
      }
      bytes +=
          (*note.add_runs() = describe_run(context.catalog.view(), {run.write(), run.run()})).ByteSizeLong();
    }
  }
  return note;
}

void describe_live_run(Context& context, const std::string& dataset, pb::Note& note) {
  const CatalogView view = context.catalog.view();
  const auto table = context.tables.latest(view, dataset);
  if (!table->live) return;
  note.set_dataset(dataset);
  *note.add_runs() = describe_run(view, table->live->id);
}

bool owes(const pb::Noted& from, uint64_t revision) {
  return from.revision() < revision || (revision > 0 && !from.tags());
}

// The next note of a dataset whose notes have got as far as `from`.
class OwedNote {
 public:
  OwedNote(Context& context, const std::string& dataset, pb::Noted from, const Persistence& persistence = {})
      : epoch_(epoch_of(context.catalog.view())), from_(std::move(from)) {
    note_ = describe_changes(context, dataset, from_.revision() + 1, persistence);
    if (from_.tags()) return;
    describe_tags(context.catalog.view(), dataset, note_);
    describe_live_run(context, dataset, note_);
  }

  const pb::Note& note() const { return note_; }

  // For the transaction that commits the note. A note that another node has overtaken is committed too, since
  // an uncommitted object costs a volume.
  void record(Transaction& transaction) const {
    pb::Noted next = noted_of(transaction.unguarded(), note_.dataset());
    if (epoch_of(transaction) != epoch_ || next.write_off() != from_.write_off() ||
        next.revision() < from_.revision())
      return;
    const Bytes before = next.SerializeAsString();
    next.set_revision(std::max<uint64_t>(next.revision(), from_.revision() + note_.steps_size()));
    next.set_tags(true);
    // All who note at once would otherwise have to take turns at this key.
    if (next.SerializeAsString() != before) transaction.put(key::noted(note_.dataset()), std::move(next));
  }

 private:
  uint32_t epoch_;
  pb::Noted from_;
  pb::Note note_;
};

// Stores the notes side by side, and commits them together.
void keep_together(Context& context, ThreadPool& pool, std::span<const OwedNote> notes) {
  const auto write = [&] {
    std::vector<ObjectId> objects;
    TaskWindow window(pool, kParallelNotes);
    for (const OwedNote& owed : notes) {
      window.submit(
          0, [&] { return write_note(context, owed.note()); },
          [&](ObjectId object) { objects.push_back(object); });
    }
    window.drain();
    return objects;
  };
  write_and_commit(context, write, [&](Transaction& transaction) {
    for (const OwedNote& owed : notes) owed.record(transaction);
    return true;
  });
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

void describe_tags(const CatalogView& view, const std::string& dataset, pb::Note& note) {
  const std::string prefix = key::tags(dataset);
  view.scan<pb::Tag>(prefix, [&](const std::string& key, const auto& tag) {
    *note.add_tags() = named_tag(dataset, key.substr(prefix.size()), *tag);
  });
}

pb::Note describe_so_far(const CatalogView& view, const std::string& dataset, VersionId id) {
  pb::Note note;
  note.set_dataset(dataset);
  *note.add_runs() = describe_run(view, id);
  return note;
}

void label_segment(Context& context, EncodedSegment& segment, pb::Note note, uint64_t first_row) {
  *note.mutable_segment() = to_record(segment.info, first_row);
  cluster::append_label(segment.bytes, serialise(context, note));
}

ObjectId write_note(Context& context, pb::Note note, const Persistence& persistence) {
  Bytes object;
  cluster::append_label(object, serialise(context, note));
  return context.writer.write_segment(object, persistence);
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

void note_run(Context& context, const std::string& dataset, VersionId id,
              const std::function<void(Transaction&)>& also) {
  // Listed first, so that the new note covers them all.
  const std::vector<ObjectId> replaced = some_run_notes(context.catalog.view(), id);
  const pb::Note note = describe_so_far(context.catalog.view(), dataset, id);
  ObjectId stored;
  write_and_commit(
      context, [&] { return std::vector{stored = write_note(context, note)}; },
      [&](Transaction& transaction) {
        drop_run_notes(transaction, id, replaced);
        put_run_note(transaction, id, stored);
        also(transaction);
        return true;
      });
}

void note_tag(Context& context, const pb::Note::NamedTag& tag) {
  note_changes(context, tag.dataset());
  pb::Note note;
  describe_live_run(context, tag.dataset(), note);
  *note.add_tags() = tag;
  keep_note(context, note);
}

void note_snapshots(Context& context, const std::string& dataset) {
  pb::Note note;
  describe_live_run(context, dataset, note);
  note_changes(context, dataset);
  if (!note.runs().empty()) keep_note(context, note);
}

void keep_note(Context& context, const pb::Note& note, const Persistence& persistence) {
  const Mandate own = Mandate::of_node();
  write_and_commit(
      context, [&] { return std::vector{write_note(context, note, persistence)}; },
      [](Transaction&) { return true; });
}

uint64_t noted_revision(const CatalogView& view, const std::string& dataset) {
  return noted_of(view, dataset).revision();
}

// Both kinds of record are in the order of their names, so none is looked up.
void visit_noted(const CatalogView& view, const NotedVisit& visit) {
  const Kv::Revision write_off = last_write_off(view);
  auto [next, end] = view.from(key::noted(""));
  std::string wanted = key::noted("");
  const size_t prefix = wanted.size();
  for (const auto& head : view.from(key::kHeads)) {
    if (!head->key().starts_with(key::kHeads)) break;
    const std::string_view dataset = head->key().substr(key::kHeads.size());
    wanted.replace(prefix, std::string::npos, dataset);
    while (next != end && (*next)->key() < wanted) ++next;
    const Record* saved = next != end && (*next)->key() == wanted ? next->get() : nullptr;
    visit(dataset, head->as<pb::Head>()->revision(), noted_in(saved, write_off));
  }
}

void note_changes(Context& context, const std::string& dataset, std::optional<uint64_t> revision,
                  const Persistence& persistence) {
  if (!revision) revision = latest_revision(context.catalog.view(), dataset);
  const auto noted = [&] { return noted_of(context.catalog.view(), dataset); };
  if (!owes(noted(), *revision)) return;
  const Mandate own = Mandate::of_node();
  std::lock_guard lock(context.noting);
  for (pb::Noted from = noted(); owes(from, *revision); from = noted()) {
    const OwedNote owed(context, dataset, from, persistence);
    write_and_commit(
        context, [&] { return std::vector{write_note(context, owed.note(), persistence)}; },
        [&](Transaction& transaction) {
          owed.record(transaction);
          return true;
        });
  }
}

void note_all_changes(Context& context, const std::set<std::string>& datasets,
                      const std::function<void(size_t)>& progress) {
  const Mandate own = Mandate::of_node();
  ThreadPool pool(kParallelNotes);
  size_t done = 0;
  const size_t at_once = std::min(kNotesInCommit, context.options.keys_in_recovery_commit);
  for (const auto some : datasets | std::views::chunk(at_once)) {
    std::vector<OwedNote> notes;
    for (const std::string& dataset : some) {
      const uint64_t revision = latest_revision(context.catalog.view(), dataset);
      const pb::Noted from = noted_of(context.catalog.view(), dataset);
      if (owes(from, revision)) notes.emplace_back(context, dataset, from);
    }
    if (!notes.empty()) keep_together(context, pool, notes);
    for (const std::string& dataset : some) {
      note_changes(context, dataset);  // A long history takes further notes.
      progress(++done);
    }
  }
}

void try_to_note_changes(Context& context, const std::set<std::string>& datasets) {
  try {
    note_all_changes(context, datasets, [](size_t) {});
  } catch (const Error& error) {
    if (error.fault() != Fault::kRetry) throw;
    spdlog::warn("a change is in the catalog, but has no note on the disks: {}", error.what());
  }
}

void NoteBacklog::upkeep() {
  const auto before = std::exchange(behind_, {});
  visit_noted(context_.catalog.view(),
              [&](std::string_view dataset, uint64_t latest, const pb::Noted& noted) {
                if (!owes(noted, latest)) return;
                const std::pair place(std::string(dataset), noted.revision());
                behind_[place] = before.contains(place) ? before.at(place) : Clock::now();
              });
  std::set<std::string> overdue;
  for (auto& [place, since] : behind_) {
    if (Clock::now() - since < context_.patience()) continue;
    since = Clock::now();
    overdue.insert(place.first);
  }
  try_to_note_changes(context_, overdue);
}

}  // namespace corrow::dataset
