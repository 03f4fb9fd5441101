#include "net/http_pages.h"

#include <asio/as_tuple.hpp>
#include <asio/cancel_after.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <asio/write.hpp>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "base/types.h"

// GCC takes Asio's recycled coroutine frames for another allocator's.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

namespace corrow {
namespace {

class HttpServer {
 public:
  using Pages = std::map<std::string, std::function<HttpPage()>>;
  using Tcp = asio::ip::tcp;

  HttpServer(const std::string& host, const std::string& port, Pages pages)
      : pages_(std::move(pages)), acceptor_(io_, *Tcp::resolver(io_).resolve(host, port).begin()) {
    for (int i = 0; i < kMostConnections; ++i) asio::co_spawn(io_, serve(), asio::detached);
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~HttpServer() { io_.stop(); }

 private:
  static constexpr int kMostConnections = 64;
  static constexpr size_t kMostRequestBytes = 16 << 10;
  static constexpr Duration kTimeToAsk = 2s;
  static constexpr Duration kTimeToRead = 10s;

  // One connection after another, each with one request.
  asio::awaitable<void> serve() {
    while (true) {
      auto [refused, socket] = co_await acceptor_.async_accept(asio::as_tuple);
      if (refused) {
        asio::steady_timer pause(io_, 1s);  // As when the process may open no more files.
        co_await pause.async_wait(asio::as_tuple);
        continue;
      }
      std::string request;
      const auto [cut_off, size] =
          co_await asio::async_read_until(socket, asio::dynamic_buffer(request, kMostRequestBytes),
                                          "\r\n\r\n", asio::cancel_after(kTimeToAsk, asio::as_tuple));
      if (cut_off) continue;
      const std::string response = co_await asio::co_spawn(maker_, respond(request));
      co_await asio::async_write(socket, asio::buffer(response),
                                 asio::cancel_after(kTimeToRead, asio::as_tuple));
    }
  }

  asio::awaitable<std::string> respond(std::string request) const {
    std::string method;
    std::string target;
    std::istringstream(request) >> method >> target;
    std::string_view status = "404 Not Found";
    HttpPage page;
    if (const auto found = pages_.find(target.substr(0, target.find('?'))); found != pages_.end()) {
      try {
        page = found->second();
      } catch (...) {
        page = {false, current_error().what()};
      }
      status = page.is_ok ? "200 OK" : "503 Service Unavailable";
    }
    co_return std::format(
        "HTTP/1.1 {}\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: {}\r\n"
        "Connection: close\r\n\r\n{}",
        status, page.text.size(), method == "HEAD" ? "" : page.text);
  }

  const Pages pages_;
  asio::io_context io_;
  asio::thread_pool maker_{1};  // Apart, so that a slow page uses up no other connection's time.
  Tcp::acceptor acceptor_;
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<void> serve_http(const std::string& address,
                                 std::map<std::string, std::function<HttpPage()>> pages) {
  const size_t colon = address.rfind(':');
  std::string host = colon == std::string::npos ? "0.0.0.0" : address.substr(0, colon);
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);
  try {
    return std::make_shared<HttpServer>(host, address.substr(colon + 1), std::move(pages));
  } catch (const std::system_error& error) {
    fail(Fault::kInternal, "can't listen on {}: {}", address, error.code().message());
  }
}

}  // namespace corrow
