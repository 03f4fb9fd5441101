#pragma once

#include "base/error.h"
#include "cluster.pb.h"
#include "memo.pb.h"

namespace corrow::dataset {

inline pb::Supplement supplement_of(const cluster::Memo& memo) {
  pb::Supplement supplement;
  check(supplement.ParseFromString(memo.datasets()), "a memo with a sound checksum can be parsed");
  return supplement;
}

}  // namespace corrow::dataset
