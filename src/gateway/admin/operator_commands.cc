#include "gateway/admin/operator_commands.h"

#include <fmt/format.h>

#include <cmath>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/error.h"
#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/key_file.h"

namespace vuora {
namespace {

constexpr Duration kDrainPollInterval = 250ms;

void print_tokens(Json tokens, const TokenOutput& output) {
  if (!output.directory.empty()) {
    create_directories_durably(output.directory);
    for (Json& token : tokens) {
      const std::filesystem::path path = output.directory / (token.at("role").get<std::string>() + ".token");
      write_file_atomically(path, token.at("token").get<std::string>() + "\n");
      token.erase("token");
      token["token_file"] = path.string();
    }
  }
  print_json_rows(std::cout, output.format, tokens);
}

std::string encode_percent(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) encoded += fmt::format("%{:02X}", byte);
  return encoded;
}

std::string format_account_path(const std::string& name) {
  if (name.empty()) throw InputError("the account's name must not be empty");
  return "/v1/accounts/" + encode_percent(name);
}

/// JSON would turn NaN and infinity into null, which means no limit.
Json format_rate_limit(double mbps) { return std::isfinite(mbps) ? Json(mbps) : Json(fmt::to_string(mbps)); }

}  // namespace

void append_cluster_key(const std::filesystem::path& key_file) {
  fmt::print("added key {} to {}\n", append_generated_key(key_file), key_file.string());
}

void issue_tokens_offline(const std::filesystem::path& key_file, const TokenRequest& request,
                          const TokenOutput& output) {
  print_tokens(issue_session_tokens(read_key_file(key_file).front(), request, get_wall_time()), output);
}

void request_tokens(AdminClient& client, const TokenRequest& request, const TokenOutput& output) {
  Json body{{"session_id", request.session_id}, {"account", request.account}, {"lifetime_s", request.lifetime_s}};
  if (request.role) body["role"] = get_enum_name(*request.role);
  if (request.weight) body["weight"] = *request.weight;
  if (!request.zone.empty()) body["zone"] = request.zone;
  if (request.name) body["name"] = *request.name;
  if (request.permissions) body["permissions"] = *request.permissions;
  if (request.max_mbps) body["max_mbps"] = format_rate_limit(*request.max_mbps);
  print_tokens(client.send_post("/v1/tokens", body), output);
}

void request_token_renewal(AdminClient& client, const std::filesystem::path& token_file, std::int64_t lifetime_s,
                           const TokenOutput& output) {
  const Json body{{"token", read_secret_file(token_file)}, {"lifetime_s", lifetime_s}};
  print_tokens(Json::array({client.send_post("/v1/tokens/renew", body)}), output);
}

void request_session_change(AdminClient& client, SessionId session_id, std::string_view action,
                            std::optional<std::uint32_t> weight, TableFormat format) {
  const Json body = weight ? Json{{"weight", *weight}} : Json::object();
  print_json_rows(std::cout, format, client.send_post(fmt::format("/v1/sessions/{}/{}", session_id, action), body));
}

void print_sessions(AdminClient& client, const std::optional<std::string>& account, TableFormat format) {
  const Json report = client.send_get(account ? "/v1/sessions?account=" + encode_percent(*account) : "/v1/sessions");
  print_json_rows(std::cout, format, report.at("sessions"));
  const Json& unreachable_ids = report.at("unreachable_gateways");
  if (unreachable_ids.empty()) return;
  throw std::runtime_error("the list lacks the sessions of the unreachable gateways " + format_json(unreachable_ids));
}

Json send_account_change(AdminClient& client, const AccountChange& change) {
  Json body = Json::object();
  if (change.weight) body["weight"] = *change.weight;
  if (change.max_mbps) body["max_mbps"] = format_rate_limit(*change.max_mbps);
  if (change.max_sessions) body["max_sessions"] = *change.max_sessions;
  return client.send_put(format_account_path(change.name), body);
}

void request_account_change(AdminClient& client, const AccountChange& change, TableFormat format) {
  print_json_rows(std::cout, format, send_account_change(client, change));
}

void request_account_removal(AdminClient& client, const std::string& name, TableFormat format) {
  print_json_rows(std::cout, format, client.send_delete(format_account_path(name)));
}

void print_accounts(AdminClient& client, TableFormat format) {
  print_json_rows(std::cout, format, client.send_get("/v1/accounts"));
}

void request_key_rotation(AdminClient& client, std::optional<std::uint32_t> overlap_s, TableFormat format) {
  const Json body = overlap_s ? Json{{"overlap_s", *overlap_s}} : Json::object();
  print_json_rows(std::cout, format, client.send_post("/v1/keys/rotate", body));
}

void print_keys(AdminClient& client, TableFormat format) {
  print_json_rows(std::cout, format, client.send_get("/v1/keys"));
}

void accept_policy_log(AdminClient& client, TableFormat format) {
  print_json_rows(std::cout, format, client.send_post("/v1/policy/accept", Json::object()));
}

void request_retirement(AdminClient& client, GatewayId gateway_id, bool is_forced, TableFormat format) {
  print_json_rows(std::cout, format,
                  client.send_post(fmt::format("/v1/gateways/{}/retire", gateway_id), {{"force", is_forced}}));
}

void print_status(AdminClient& client, const StatusQuery& query, TableFormat format) {
  std::string path = "/v1/fleet";
  if (query.gateway_id) path = fmt::format("/v1/gateways/{}", *query.gateway_id);
  if (query.session_id) path = fmt::format("/v1/sessions/{}", *query.session_id);
  if (query.minute_count) path += fmt::format("?minutes={}", *query.minute_count);
  const Json report = client.send_get(path);
  print_json_report(std::cout, format, report, query.table_name);
  if (report.contains("history_warning")) throw std::runtime_error(report.at("history_warning").get<std::string>());
}

void drain_gateway(AdminClient& client, std::optional<GatewayId> gateway_id, Duration timeout, TableFormat format) {
  const std::string path = "/v1/gateways/" + (gateway_id ? std::to_string(*gateway_id) : "local");
  const Timestamp deadline = get_monotonic_time() + timeout;
  Json status = client.send_post(path + "/drain", Json::object());
  const std::size_t initial_session_count = status.at("active_sessions");
  while (status.at("active_sessions") > 0) {
    if (get_monotonic_time() >= deadline) {
      throw std::runtime_error(
          fmt::format("{} sessions are still active after {} s, and the drain continues; check `vuora status` for room",
                      status["active_sessions"].dump(), to_seconds(timeout)));
    }
    std::this_thread::sleep_for(kDrainPollInterval);
    const bool was_draining = status.at("state") == "draining";
    status = client.send_get(path);
    if (was_draining && status.at("state") != "draining") {
      throw std::runtime_error("the gateway has restarted and is not draining; repeat the command");
    }
  }
  print_json_rows(std::cout, format,
                  {{"gateway_id", status["gateway_id"]},
                   {"state", status["state"]},
                   {"initial_sessions", initial_session_count},
                   {"active_sessions", status["active_sessions"]}});
}

}  // namespace vuora
