#pragma once

#include "base/table.h"

namespace corrow {

// A float column of either width, read as doubles. Empty for a column of another type, or none.
class Floats {
 public:
  Floats() = default;
  Floats(Type type, const char* values)
      : narrow_(type == Type::kFloat32 ? reinterpret_cast<const float*>(values) : nullptr),
        wide_(type == Type::kFloat64 ? reinterpret_cast<const double*>(values) : nullptr) {}
  Floats(const Table& table, std::string_view name) {
    if (const Column* column = table.find(name)) *this = {column->field.type, column->data.data()};
  }

  bool empty() const { return !narrow_ && !wide_; }
  double operator[](size_t row) const { return wide_ ? wide_[row] : narrow_[row]; }

 private:
  const float* narrow_ = nullptr;
  const double* wide_ = nullptr;
};

}  // namespace corrow
