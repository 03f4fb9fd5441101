#pragma once

#include <set>

#include "base/api.h"

// Who may do what. A pattern is a dataset's name, in which `*` stands for any text.
namespace corrow {

// Throws kInput.
void check_dataset_pattern(const std::string& pattern);

bool owns(const Caller& caller, const std::string& dataset);

// The rights that one call needs, for as long as it runs.
class Claim {
 public:
  template <class Signature>
  Claim(std::string_view name, const Api::Operation<Signature>& operation, const Json& request)
      : name_(name), needs_(operation.needs), or_owner_(operation.or_owner) {
    take_datasets(request, operation.hides_itself);
  }

  // Throws kDenied unless the caller has the role that the operation needs, or owns its dataset if that will
  // do, and may read every dataset that the request names.
  void authorise(const Caller& caller) const;

 private:
  void take_datasets(const Json& request, bool but_its_own);

  std::string name_;
  Role needs_;
  bool or_owner_;
  std::string dataset_;
  std::set<std::string> read_;
};

// It says the same whether there is such a dataset or not, and whichever restriction hides it.
[[noreturn]] void fail_as_hidden(const Caller& caller, const std::string& dataset);

}  // namespace corrow
