#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

namespace corrow {

struct HttpPage {
  bool is_ok = true;  // Status 200, or else 503.
  std::string text;
};

// Serves plain text by its path at HOST:PORT, for as long as the returned handle lives. The pages are made by
// one thread, and one that throws is a 503. Throws if it can't listen there.
[[nodiscard]] std::shared_ptr<void> serve_http(const std::string& address,
                                               std::map<std::string, std::function<HttpPage()>> pages);

}  // namespace corrow
