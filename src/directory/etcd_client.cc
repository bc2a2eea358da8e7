#include "directory/etcd_client.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "io/file.h"
#include "io/random.h"

namespace vuora {
namespace {

using nlohmann::json;

/// Short enough that a lease outlives one unanswered renewal.
constexpr Duration kCallTimeout = 1s;
/// etcd spends a bcrypt hash on each authentication, and a whole fleet authenticates after etcd restarts.
constexpr Duration kAuthenticationTimeout = 15s;
/// By default, etcd sends a progress notification on a watch that was quiet for 10 to 20 minutes.
constexpr Duration kWatchTimeout = 25min;
/// etcd puts at most 1,000 revisions in one watch response.
constexpr std::size_t kMaxWatchResponseSize = 16'000'000;

std::string encode_base64(std::string_view text) {
  ByteVector output(((text.size() + 2) / 3 * 4) + 1);
  output.resize(EVP_EncodeBlock(output.data(), view_as_bytes(text).data(), static_cast<int>(text.size())));
  return std::string(view_as_text(output));
}

std::string decode_base64(const std::string& text) {
  ByteVector output(text.size());
  const std::ptrdiff_t size = EVP_DecodeBlock(output.data(), view_as_bytes(text).data(), static_cast<int>(text.size()));
  output.resize(std::max<std::ptrdiff_t>(size - std::ranges::count(text, '='), 0));  // `size` includes the padding.
  return std::string(view_as_text(output));
}

json create_key_range(const std::string& prefix) {
  std::string range_end = prefix;
  ++range_end.back();
  return {{"key", encode_base64(prefix)}, {"range_end", encode_base64(range_end)}};
}

void add_entry(EtcdEntries& entries, const std::string& prefix, const json& key_value, bool is_deleted) {
  std::optional<std::string>& value = entries[decode_base64(key_value.at("key")).substr(prefix.size())];
  value = is_deleted ? std::nullopt : std::optional(decode_base64(key_value.value("value", "")));
}

EtcdEntries parse_listing(const std::string& prefix, const json& response) {
  EtcdEntries entries;
  for (const json& key_value : response.value("kvs", json())) add_entry(entries, prefix, key_value, false);
  return entries;
}

EtcdEntries parse_watch_response(const std::string& prefix, std::string_view line) {
  const json result = json::parse(line).value("result", json());
  if (result.is_null() || result.value("canceled", false) || result.contains("compact_revision")) {
    // Besides compaction, the usual cause of a cancellation is an expired authentication token.
    throw HttpError(result.is_null() ? kHttpUnavailable : kHttpUnauthorized,
                    fmt::format("etcd ended the watch: {:.300}", line));
  }
  EtcdEntries entries;
  for (const json& event : result.value("events", json())) {
    add_entry(entries, prefix, event.at("kv"), event.value("type", "PUT") == "DELETE");
  }
  return entries;
}

}  // namespace

/// The connections to one etcd member, and their authentication token.
class EtcdClient::Endpoint {
 public:
  Endpoint(const std::string& url, const EtcdConfig& config)
      : call_client(url, config.tls, kCallTimeout, kCallTimeout),
        watch_client(url, config.tls, kCallTimeout, kWatchTimeout),
        authentication_client(url, config.tls, kCallTimeout, kAuthenticationTimeout) {
    if (config.user.empty()) return;
    credentials_ = json{{"name", config.user}, {"password", read_secret_file(config.password_file)}}.dump();
  }

  json call_method(const std::string& path, const json& request) { return call_method(call_client, path, request); }

  json call_method(HttpClient& client, const std::string& path, const json& request,
                   const decltype(HttpCall::receive_data)& receive_data = {}) {
    // A member that has lost its leader then fails the call, instead of serving stale data or blocking.
    HttpCall call{"POST", path, request.dump(), {{"Grpc-Metadata-Hasleader", "true"}}, receive_data};
    if (!credentials_.empty()) call.headers["Authorization"] = get_token();
    try {
      return parse_response(path, client.send_request(call));
    } catch (const HttpError& error) {
      const std::scoped_lock lock(token_mutex_);
      if (error.status_code != kHttpUnavailable) token_.clear();
      throw;
    }
  }

  HttpClient call_client;
  HttpClient watch_client;
  HttpClient authentication_client;

 private:
  static json parse_response(const std::string& path, const HttpResponse& response) {
    if (response.status_code == kHttpOk) return response.body.empty() ? json() : json::parse(response.body);
    throw HttpError(response.status_code,
                    fmt::format("etcd answered {} with status {}: {:.300}", path, response.status_code, response.body));
  }

  std::string get_token() {
    const std::scoped_lock lock(token_mutex_);
    if (!token_.empty()) return token_;
    call_client.send_request({"GET", "/version"});  // A silent member fails here, within kCallTimeout.
    const HttpCall call{"POST", "/v3/auth/authenticate", credentials_};
    token_ = parse_response(call.path, authentication_client.send_request(call)).at("token");
    return token_;
  }

  std::string credentials_;
  std::mutex token_mutex_;
  std::string token_;
};

// A random first endpoint spreads a fleet over the members.
EtcdClient::EtcdClient(const EtcdConfig& config)
    : key_prefix_(config.key_prefix), endpoint_index_(generate_random<std::uint16_t>()) {
  for (const std::string& url : config.endpoints) endpoints_.push_back(std::make_unique<Endpoint>(url, config));
}

EtcdClient::~EtcdClient() = default;

void EtcdClient::select_next_endpoint() {
  ++endpoint_index_;
  cancel_long_calls();
}

LeaseId EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return get_endpoint().call_method("/v3/lease/grant", {{"TTL", time_to_live.count()}}).at("ID");
}

bool EtcdClient::renew_lease(const LeaseId& lease_id) {
  // An expired lease has a TTL of 0, and the API omits zero values.
  return get_endpoint().call_method("/v3/lease/keepalive", {{"ID", lease_id}}).at("result").contains("TTL");
}

void EtcdClient::revoke_lease(const LeaseId& lease_id) {
  get_endpoint().call_method("/v3/lease/revoke", {{"ID", lease_id}});
}

bool EtcdClient::claim_key(const std::string& key, const std::string& value, const LeaseId& lease_id) {
  const json entry{{"key", encode_base64(key_prefix_ + key)}, {"value", encode_base64(value)}, {"lease", lease_id}};
  const auto put_if = [&](const json& condition) {
    const json transaction{{"compare", json::array({condition})}, {"success", json::array({{{"request_put", entry}}})}};
    return get_endpoint().call_method("/v3/kv/txn", transaction).value("succeeded", false);
  };
  return put_if({{"key", entry["key"]}, {"target", "CREATE"}, {"create_revision", 0}}) ||
         put_if({{"key", entry["key"]}, {"target", "VALUE"}, {"value", entry["value"]}});
}

EtcdEntries EtcdClient::list_entries() {
  return parse_listing(key_prefix_, get_endpoint().call_method("/v3/kv/range", create_key_range(key_prefix_)));
}

void EtcdClient::watch_entries(const EntryHandler& handle_listing, const EntryHandler& handle_changes) {
  // Every watch starts with a listing: an old revision may be compacted, or lie in the future of a restored cluster.
  Endpoint& endpoint = get_endpoint();
  json range = create_key_range(key_prefix_);
  const json listing = endpoint.call_method(endpoint.watch_client, "/v3/kv/range", range);
  handle_listing(parse_listing(key_prefix_, listing));
  range["start_revision"] = std::stoll(listing.at("header").at("revision").get<std::string>()) + 1;
  range["progress_notify"] = true;

  std::string input;
  endpoint.call_method(endpoint.watch_client, "/v3/watch", {{"create_request", range}}, [&](std::string_view data) {
    input += data;
    for (std::size_t end = input.find('\n'); end != std::string::npos; end = input.find('\n')) {
      handle_changes(parse_watch_response(key_prefix_, std::string_view(input).substr(0, end)));
      input.erase(0, end + 1);
    }
    if (input.size() > kMaxWatchResponseSize) throw std::runtime_error("a watch response of etcd exceeds 16 MB");
  });
  throw std::runtime_error("etcd closed the watch");
}

void EtcdClient::cancel_long_calls() {
  for (const auto& endpoint : endpoints_) {
    endpoint->watch_client.cancel_request();
    endpoint->authentication_client.cancel_request();
  }
}

}  // namespace vuora
