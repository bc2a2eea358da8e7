#include "platform/http/http_server.h"

#include <gtest/gtest.h>

#include <future>

#include "platform/http/http_client.h"
#include "platform/io/address.h"
#include "platform/io/file.h"
#include "platform/io/tcp_socket.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

namespace vuora {
namespace {

TEST(HttpServerTest, BlockedRequestsLeaveThreadsForUrgentOnes) {
  constexpr std::size_t kThreadCount = 8;
  const TemporaryDirectory directory;
  // No other test uses this address, so its port stays free.
  const HttpServerConfig config{
      .bind_address = format_address(get_local_address(open_tcp_listener(resolve_address("127.0.0.77:0")).get())),
      .token_file = directory.get_path() / "admin.token",
      .max_connection_count = kThreadCount};
  const std::string token(16, 'a');
  write_file_atomically(config.token_file, token);
  std::promise<void> release;
  std::atomic<std::size_t> blocked_count = 0;
  std::atomic<std::size_t> refused_count = 0;
  const auto block_request = [&, future = release.get_future().share()](const HttpRequest&) {
    ++blocked_count;
    future.wait();
    return HttpResponse{};
  };
  const HttpServer server(
      config,
      {{"GET /slow", {block_request}},
       {"GET /urgent", {.handle_request = [](const HttpRequest&) { return HttpResponse{}; }, .is_urgent = true}}});
  const auto fetch_status_code = [&](const std::string& path) {
    HttpCall call{"GET", path};
    call.headers["Authorization"] = "Bearer " + token;
    return HttpClient("http://" + config.bind_address, {}, kTestTimeout, kTestTimeout).send_request(call).status_code;
  };
  std::vector<std::future<void>> requests(2 * kThreadCount);
  for (std::future<void>& request : requests) {
    request = std::async(std::launch::async, [&] {
      if (fetch_status_code("/slow") == kHttpUnavailable) ++refused_count;
    });
  }
  EXPECT_TRUE(wait_until([&] { return blocked_count + refused_count == requests.size(); }));
  EXPECT_NO_THROW(EXPECT_EQ(fetch_status_code("/urgent"), kHttpOk));
  release.set_value();
  requests.clear();
  EXPECT_EQ(fetch_status_code("/slow"), kHttpOk);
}

}  // namespace
}  // namespace vuora
