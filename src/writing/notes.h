#pragma once

#include "index/segment_writer.h"
#include "snapshots/context.h"

// Notes keep on the disks what the catalog knows of datasets, so that it can be recovered. See
// docs/formats/notes.md.
namespace corrow::dataset {

// The version must be in the view.
pb::Note::Run describe_run(const CatalogView& view, VersionId id);
// A note of just that run.
pb::Note describe_so_far(const CatalogView& view, const std::string& dataset, VersionId id);
// Adds all the dataset's tags to the note.
void describe_tags(const CatalogView& view, const std::string& dataset, pb::Note& note);

// Labels the segment with the note, and with its own place.
void label_segment(Context& context, EncodedSegment& segment, pb::Note note, uint64_t first_row);

// Stores the note as an object of its own, which is yet to be committed.
ObjectId write_note(Context& context, pb::Note note, const Persistence& persistence = {});

// The notes of batches without events are listed by run, until one note of the whole run replaces them.
void put_run_note(Transaction& transaction, VersionId id, ObjectId note);
// As many as one transaction can drop.
std::vector<ObjectId> some_run_notes(const CatalogView& view, VersionId id);
void drop_run_notes(Transaction& transaction, VersionId id, std::span<const ObjectId> notes);
// Replaces them by a note of the whole run. `also` joins that commit. Throws kRetry.
void note_run(
    Context& context, const std::string& dataset, VersionId id,
    const std::function<void(Transaction&)>& also = [](Transaction&) {});

// The note also has the live run, so that the tag's snapshot comes back just as it was. Throws kRetry.
void note_tag(Context& context, const pb::Note::NamedTag& tag);
// The same for any snapshot so far, which something other than a tag is to hold.
void note_snapshots(Context& context, const std::string& dataset);

// Stores and commits it. Throws kRetry.
void keep_note(Context& context, const pb::Note& note, const Persistence& persistence = {});

// The disks have notes of the dataset's changes up to this one.
uint64_t noted_revision(const CatalogView& view, const std::string& dataset);

// Calls `visit` for each dataset, with the number of its last change.
using NotedVisit = std::function<void(std::string_view dataset, uint64_t latest, const pb::Noted&)>;
void visit_noted(const CatalogView& view, const NotedVisit& visit);

// Returns once the disks have notes of the dataset's changes up to `revision`, by default the latest that
// this node has seen. Cheap if they have. Throws kRetry.
void note_changes(Context& context, const std::string& dataset, std::optional<uint64_t> revision = {},
                  const Persistence& persistence = {});
// The same for many, which share their commits. `progress` hears how many are done, and may throw.
void note_all_changes(Context& context, const std::set<std::string>& datasets,
                      const std::function<void(size_t)>& progress);
// The same, but it leaves to the backlog what can't be noted now.
void try_to_note_changes(Context& context, const std::set<std::string>& datasets);

// Notes the changes that their own nodes have not: those of older formats, those that were written off, and
// those that a failure cut short.
class NoteBacklog {
 public:
  explicit NoteBacklog(Context& context) : context_(context) {}

  // Call it regularly, from one thread.
  void upkeep();

 private:
  Context& context_;
  std::map<std::pair<std::string, uint64_t>, Clock::time_point>
      behind_;  // Where each stands, and since when.
};

}  // namespace corrow::dataset
