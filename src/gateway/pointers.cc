#include "gateway/pointers.h"

#include <algorithm>

#include "snapshots/request.h"
#include "writing/record_digest.h"

namespace corrow {
namespace {

constexpr const char* kPointers = "pointers";

bool has_pointer(const std::optional<Batch>& batch) {
  return batch && batch->raw && std::ranges::any_of(batch->raw->records, [](const auto& record) {
           return record && record->starts_with(dataset::kPointerMark);
         });
}

class WithoutPointers : public Download {
 public:
  explicit WithoutPointers(std::unique_ptr<Download> fetch) : fetch_(std::move(fetch)) {}

  std::optional<Batch> next() override {
    std::optional<Batch> batch = fetch_->next();
    if (has_pointer(batch)) {
      fail(Fault::kInput,
           "these raw records lie in the site's own files. Fetch them with the Python client 0.9.0 or later, "
           "or ask for their 'pointers'");
    }
    return batch;
  }

 private:
  const std::unique_ptr<Download> fetch_;
};

}  // namespace

void guard_pointers(Api& api) {
  for (const char* name : {"load", "reprocess", "append", "import_versions"}) {
    auto& run = api.uploads.at(name).run;
    run = [inner = run](const Caller& caller, const Json& request, const Upload& upload) {
      if (dataset::flag_of(request, kPointers)) return inner(caller, request, upload);
      return inner(caller, request, [&] {
        std::optional<Batch> batch = upload();
        if (has_pointer(batch)) {
          fail(Fault::kInput,
               "a raw record starts with the mark of a pointer. To point into a file, give 'raw_file'");
        }
        return batch;
      });
    };
  }
  auto& run = api.downloads.at("fetch").run;
  run = [inner = run](const Caller& caller, const Json& request) -> std::unique_ptr<Download> {
    if (dataset::flag_of(request, kPointers)) return inner(caller, request);
    return std::make_unique<WithoutPointers>(inner(caller, request));
  };
}

}  // namespace corrow
