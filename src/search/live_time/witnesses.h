#pragma once

#include "search/live_time/probe_volume.h"
#include "search/live_time/run_starts.h"
#include "search/outputs/output.h"

namespace corrow {

// A witness is a real pair that passes a search's cuts. Its values travel in a Tally. Moved to another time
// or place, it shows whether such a pair would pass there.
class Witnesses {
 public:
  // What a Tally holds of one: the bits of each value, and after a near's whether it is null.
  using Record = std::vector<int64_t>;
  struct Move {
    Nanos time = 0;                // Of the prompt.
    ProbeVolume::Point place;      // Of `placed`, if that is given. The other member keeps its way from it.
    const Record* site = nullptr;  // Another witness, if some columns are to have its values.
  };

  // `cut` is on the pairs of `plan`, which must outlive this, and perhaps on the events that tag them. Only
  // if `with_places` can they change place.
  Witnesses(const Plan& plan, const expr::Expression& cut, bool with_places);

  size_t record_size() const { return record_size_; }
  std::vector<Record> records_of(const Tuples& pairs) const;

  // `input` is one that the cut reads.
  double number_of(const Record& witness, const expr::Input& input) const;
  // The same, for many witnesses. It refers to this.
  std::function<double(const Record&)> numbers_of(const expr::Input& input) const;
  Nanos time_of(const Record& witness) const;
  ProbeVolume::Point place_of(const Record& witness, expr::Subject member) const;

  // Those of `moves` after which the witness passes the cut. It takes the columns `of_site`, which are of one
  // event, from each move's site. Its other events keep their way from that one, and the values that they
  // share.
  Indices passing(const Record& witness, std::span<const Move> moves, std::optional<expr::Subject> placed,
                  const RunStarts& runs, std::span<const expr::Input> of_site = {}) const;

 private:
  struct Value {
    expr::Input input;
    Type type;
    expr::Program program;
    size_t at;  // In a record.
  };

  void carry(const expr::Input& input, const Plan& plan);
  size_t index_of_value(const expr::Input& input) const;
  template <class T>
  T value_of(const Record& witness, const expr::Input& input) const;
  template <class T>
  static T value_of(const Record& witness, const Value& value);
  // Whether it seems to be another time since 1970, such as a spill's. That moves with the pair.
  bool is_date(const Record& witness, const Value& value) const;
  // Empty if the moves leave that value as it is.
  Bytes moved(const Record& witness, const Value& value, std::span<const Move> moves,
              std::optional<expr::Subject> placed, const RunStarts& runs) const;
  Bytes at_sites(const Record& witness, const Value& value, std::span<const Move> moves,
                 std::span<const expr::Input> of_site) const;

  expr::Program cut_;
  std::vector<Value> values_;  // The cut's inputs come first.
  size_t record_size_ = 0;
  size_t prompt_time_ = 0;  // Among `values_`.
};

}  // namespace corrow
