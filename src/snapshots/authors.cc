#include "snapshots/authors.h"

#include "base/rights.h"
#include "snapshots/import_marks.h"
#include "snapshots/request.h"

namespace corrow::dataset {

pb::Author author_of(const Context& context, const Caller& caller, const char* action, const Json& request) {
  // Every node keeps them all in memory.
  constexpr size_t kMostBytes = 1000;
  pb::Author author;
  author.set_user(caller.user);
  author.set_action(action);
  author.set_time(context.options.own_clock());
  if (has(request, "message")) author.set_message(text_of(request, "message"));
  if (author.message().size() > kMostBytes)
    fail(Fault::kInput, "a message has at most {} bytes, and this has {}", kMostBytes,
         author.message().size());
  // An import closes the live run of an earlier release's copy under such a message.
  const bool is_importer = caller.role == Role::kAdmin || owns(caller, dataset_of(request));
  if (import_mark(author) && !(author.action() == "close_run" && is_importer))
    fail(Fault::kInput,
         "this message is kept for the imports of release 0.9.0. To import, upgrade the client");
  return author;
}

}  // namespace corrow::dataset
