#include "gateway/admin/operator_commands.h"

#include <gmock/gmock.h>

#include "platform/http/http_server.h"
#include "platform/io/address.h"
#include "platform/io/tcp_socket.h"

namespace vuora {
namespace {

TEST(OperatorCommandsTest, DrainFailsIfTheGatewayRestarts) {
  const auto create_route = [](const std::string& body) {
    return HttpRoute{[body](const HttpRequest&) { return HttpResponse{.body = body}; }, true};
  };
  const std::string address =
      format_address(get_local_address(open_tcp_listener(resolve_address("127.0.0.1:0")).get()));
  const HttpServer server(
      {address}, {{"POST /v1/gateways/local/drain", create_route(R"({"state":"draining","active_sessions":2})")},
                  {"GET /v1/gateways/local", create_route(R"({"state":"available","active_sessions":0})")}});
  AdminClient client({.url = "http://" + address});
  EXPECT_THAT([&] { drain_gateway(client, std::nullopt, 1min, TableFormat::json); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("has restarted")));
}

}  // namespace
}  // namespace vuora
