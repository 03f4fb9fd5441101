#pragma once

#include "index/skim_rules.h"

namespace corrow {

// For each column of a segment, whether a skim stores it. A reader takes the others from all rows.
using StoredColumns = std::vector<bool>;

// Which columns each sort of skim stores, and what room that takes.
class SkimColumns {
 public:
  // Unless `may_leave_out`, every skim stores all columns.
  SkimColumns(const Table& segment, bool may_leave_out);

  // All but `event`, if that follows from the row.
  const StoredColumns& of_short_skim() const { return usual_; }
  // The same, but of wide rows only the positions, those that `limits` name, and the first of the others.
  StoredColumns of_band(const Box& limits) const;
  // Just `time`, and those that `limits` name. Such a list serves vetoes, which mostly read no others.
  StoredColumns of_long_list(const Box& limits) const;

  // The room for all skims, as a share of the segment's rows with all columns.
  double room() const;
  // The share of such a row that an entry with these columns takes.
  double weight_of(const StoredColumns& columns) const;

 private:
  size_t bytes_of(const StoredColumns& columns) const;

  const Table& segment_;
  const bool may_leave_out_;
  StoredColumns usual_;
};

}  // namespace corrow
