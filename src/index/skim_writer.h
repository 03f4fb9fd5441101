#pragma once

#include "base/threads.h"
#include "index/coded_rows.h"

namespace corrow {

// Appends the segment's skims to `object`, and then their table, whose place it returns.
PiecePlace write_skims(const CodedRows& rows, Bytes& object, ThreadPool* helpers);

}  // namespace corrow
