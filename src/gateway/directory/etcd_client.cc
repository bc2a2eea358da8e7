#include "gateway/directory/etcd_client.h"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "platform/io/clock.h"
#include "platform/io/file.h"
#include "platform/io/random.h"
#include "platform/io/thread_group.h"

namespace vuora {
namespace {

using nlohmann::json;

/// Short enough that a lease outlives one unanswered renewal.
constexpr Duration kCallTimeout = 1s;
/// Leaves a lease time for an authentication and a renewal after the unanswered one.
constexpr Duration kEndpointProbeTimeout = 300ms;
/// For an authentication, which costs etcd a bcrypt hash, and for a listing. A whole fleet makes these calls after an
/// outage, and etcd's work on one that has timed out is wasted.
constexpr Duration kLongCallTimeout = 15s;
/// By default, etcd sends a progress notification on a watch that was quiet for 10 to 20 minutes.
constexpr Duration kWatchTimeout = 25min;
/// etcd puts at most 1,000 revisions in one watch response.
constexpr std::size_t kMaxWatchResponseSize = 16'000'000;
/// More changes than this within kBurstWindow cost etcd more in separate responses than a new watch does.
constexpr std::size_t kBurstChangeCount = 16;
constexpr Duration kBurstWindow = 1s;
/// A token holds a Raft index, and a restored or emptied etcd answers no call with it until it reaches that index.
constexpr int kMaxUnansweredCallsPerToken = 2;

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

std::int64_t parse_revision(const json& text) { return std::stoll(text.get<std::string>()); }

bool has_probe_succeeded(std::future<void>& probe, Timestamp deadline) {
  if (probe.wait_for(deadline - get_monotonic_time()) != std::future_status::ready) return false;
  try {
    probe.get();
  } catch (const std::exception&) {
    return false;
  }
  return true;
}

json parse_watch_events(std::string_view line) {
  json response = json::parse(line);
  json& result = response["result"];
  if (result.is_null() || result.value("canceled", false) || result.contains("compact_revision")) {
    // Besides compaction, the usual cause of a cancellation is an expired authentication token.
    throw HttpError(result.is_null() ? kHttpUnavailable : kHttpUnauthorized,
                    fmt::format("etcd ended the watch: {:.300}", line));
  }
  return std::move(result["events"]);
}

}  // namespace

/// How much of etcd's history has been read.
class EtcdClient::History {
 public:
  /// The latest write of a leased key. Lease ids are unique, so no other history of the cluster contains it.
  struct Write {
    std::int64_t revision = 0;
    std::string encoded_key;
    LeaseId lease_id;

    auto operator<=>(const Write&) const = default;
  };

  History(std::size_t prefix_size, std::int64_t revision) : prefix_size_(prefix_size), revision_(revision) {}

  static Write parse_write(const json& key_value) {
    return {parse_revision(key_value.at("mod_revision")), key_value.at("key"), key_value.value("lease", "")};
  }

  /// Records a key of a listing or of a watch event, and adds it to `entries`.
  void read_entry(const json& key_value, bool is_deleted, EtcdEntries& entries) {
    const std::string key = decode_base64(key_value.at("key")).substr(prefix_size_);
    const Write& write = writes_[key] = parse_write(key_value);
    revision_ = std::max(revision_, write.revision);
    if (is_deleted || write.lease_id.empty()) writes_.erase(key);
    if (is_deleted) {
      keys_.erase(key);
    } else {
      keys_.insert(key);
    }
    entries[key] = is_deleted ? std::nullopt : std::optional(decode_base64(key_value.value("value", "")));
  }

  [[nodiscard]] std::int64_t get_revision() const { return revision_; }
  [[nodiscard]] std::size_t get_key_count() const { return keys_.size(); }

  /// Returns a revision of 0 if no key exists.
  [[nodiscard]] Write find_newest_write() const {
    return writes_.empty() ? Write{} : std::ranges::max(std::views::values(writes_));
  }

 private:
  std::size_t prefix_size_;
  std::int64_t revision_;
  std::map<std::string, Write> writes_;
  std::set<std::string> keys_;
};

/// The connections to one etcd member, and their authentication token.
class EtcdClient::Endpoint {
 public:
  Endpoint(const std::string& url, const EtcdConfig& config)
      : call_client(url, config.tls, kCallTimeout, kCallTimeout),
        watch_client(url, config.tls, kCallTimeout, kWatchTimeout),
        long_call_client(url, config.tls, kCallTimeout, kLongCallTimeout),
        authentication_client(url, config.tls, kCallTimeout, kLongCallTimeout),
        probe_client_(url, config.tls, kEndpointProbeTimeout, kEndpointProbeTimeout) {
    if (config.user.empty()) return;
    credentials_ = json{{"name", config.user}, {"password", read_secret_file(config.password_file)}}.dump();
  }

  json call_method(const std::string& path, const json& request) { return call_method(call_client, path, request); }

  json call_method(HttpClient& client, const std::string& path, const json& request,
                   const decltype(HttpCall::receive_data)& receive_data = {}) {
    // A member that has lost its leader then fails the call, instead of serving stale data or blocking.
    HttpCall call{"POST", path, request.dump(), {{"Grpc-Metadata-Hasleader", "true"}}, receive_data};
    if (const std::string token = get_token(); !token.empty()) call.headers["Authorization"] = token;
    try {
      json response = parse_response(path, client.send_request(call));
      unanswered_call_count_ = 0;
      return response;
    } catch (const HttpError& error) {
      if (error.status_code != kHttpUnavailable) discard_token();
      throw;
    } catch (const std::runtime_error&) {
      if (&client == &call_client && ++unanswered_call_count_ >= kMaxUnansweredCallsPerToken) discard_token();
      throw;
    }
  }

  /// Precedes a long call, so that a silent member fails within kCallTimeout.
  void require_response() { call_client.send_request({"GET", "/version"}); }

  /// The result becomes ready when the member has answered, or holds an exception.
  std::future<void> start_probe() {
    const auto task =
        std::make_shared<std::packaged_task<void()>>([this] { probe_client_.send_request({"GET", "/version"}); });
    std::future<void> result = task->get_future();
    std::ignore = probe_threads_.try_start_task([task] { (*task)(); });
    return result;
  }

  HttpClient call_client;
  HttpClient watch_client;
  HttpClient long_call_client;
  HttpClient authentication_client;  // A listing with a stale token may occupy `long_call_client`.

 private:
  static json parse_response(const std::string& path, const HttpResponse& response) {
    if (response.status_code == kHttpOk) return response.body.empty() ? json() : json::parse(response.body);
    throw HttpError(response.status_code,
                    fmt::format("etcd answered {} with status {}: {:.300}", path, response.status_code, response.body));
  }

  /// Returns an empty token without credentials, and while etcd has authentication disabled, as an emptied one has.
  std::string get_token() {
    if (credentials_.empty()) return "";
    const std::scoped_lock lock(token_mutex_);
    if (token_) return *token_;
    require_response();
    const HttpCall call{"POST", "/v3/auth/authenticate", credentials_};
    const HttpResponse response = authentication_client.send_request(call);
    if (response.status_code != kHttpOk && response.body.find("authentication is not enabled") != std::string::npos) {
      spdlog::warn("etcd_user is set, but etcd has authentication disabled");
      return token_.emplace();
    }
    return token_.emplace(parse_response(call.path, response).at("token").get<std::string>());
  }

  void discard_token() {
    const std::scoped_lock lock(token_mutex_);
    token_.reset();
    unanswered_call_count_ = 0;
  }

  std::string credentials_;
  std::mutex token_mutex_;
  std::optional<std::string> token_;
  std::atomic<int> unanswered_call_count_ = 0;  // Consecutive ones.
  HttpClient probe_client_;
  ThreadGroup probe_threads_{2};
};

// A random first endpoint spreads a fleet over the members.
EtcdClient::EtcdClient(const EtcdConfig& config)
    : key_prefix_(config.key_prefix), endpoint_index_(generate_random<std::uint16_t>()) {
  for (const std::string& url : config.endpoints) endpoints_.push_back(std::make_unique<Endpoint>(url, config));
}

EtcdClient::~EtcdClient() = default;

void EtcdClient::select_next_endpoint() {
  // Trying two silent members in turn would take longer than the lease lasts.
  std::vector<std::future<void>> probes;
  for (std::size_t offset = 1; offset < endpoints_.size() && endpoints_.size() > 2; ++offset) {
    probes.push_back(endpoints_[(endpoint_index_ + offset) % endpoints_.size()]->start_probe());
  }
  const Timestamp deadline = get_monotonic_time() + kEndpointProbeTimeout;
  const auto answer =
      std::ranges::find_if(probes, [&](std::future<void>& probe) { return has_probe_succeeded(probe, deadline); });
  endpoint_index_ += 1 + (answer == probes.end() ? 0 : answer - probes.begin());
  cancel_long_calls();
}

LeaseId EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return get_endpoint().call_method("/v3/lease/grant", {{"TTL", time_to_live.count()}}).at("ID");
}

bool EtcdClient::renew_lease(const LeaseId& lease_id) {
  const json result = get_endpoint().call_method("/v3/lease/keepalive", {{"ID", lease_id}}).at("result");
  lease_revision_ = parse_revision(result.value("/header/revision"_json_pointer, "0"));
  // An expired lease has a TTL of 0, and the API omits zero values.
  return result.contains("TTL");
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

void EtcdClient::put_entry(const std::string& key, const std::string& value) {
  get_endpoint().call_method("/v3/kv/put",
                             {{"key", encode_base64(key_prefix_ + key)}, {"value", encode_base64(value)}});
}

EtcdEntries EtcdClient::list_entries() {
  Endpoint& endpoint = get_endpoint();
  endpoint.require_response();
  json listing = endpoint.call_method(endpoint.long_call_client, "/v3/kv/range", create_key_range(key_prefix_));
  auto history = std::make_unique<History>(key_prefix_.size(), parse_revision(listing.at("header").at("revision")));
  EtcdEntries entries;
  for (const json& key_value : listing["kvs"]) history->read_entry(key_value, false, entries);
  history_ = std::move(history);
  return entries;
}

bool EtcdClient::verify_history() {
  // A wiped or restored cluster reuses revisions, and a watch from one of them would miss changes without an error.
  const History::Write newest_write = history_->find_newest_write();
  json range = create_key_range(key_prefix_);
  range["revision"] = history_->get_revision();
  range["min_mod_revision"] = newest_write.revision;
  try {
    Endpoint& endpoint = get_endpoint();
    const json key_values = endpoint.call_method(endpoint.long_call_client, "/v3/kv/range", range)["kvs"];
    std::vector<History::Write> writes;
    for (const json& key_value : key_values) {
      if (key_value.contains("lease")) writes.push_back(History::parse_write(key_value));
    }
    return writes == std::vector{newest_write};
  } catch (const HttpError& error) {
    if (error.status_code != kHttpBadRequest) throw;
    return false;  // The revision is compacted, or in the future.
  }
}

void EtcdClient::watch_entries(const EntryHandler& handle_changes) {
  const Timestamp start_time = get_monotonic_time();
  record_progress(start_time);
  try {
    run_watch([&](const EtcdEntries& entries) {
      record_progress(start_time);
      handle_changes(entries);
    });
  } catch (const std::exception&) {
    record_progress(kNever);
    throw;
  }
  record_progress(kNever);
}

void EtcdClient::run_watch(const EntryHandler& handle_changes) {
  json range = create_key_range(key_prefix_);
  range["start_revision"] = history_->get_revision() + 1;
  range["progress_notify"] = true;

  Timestamp window_end_time;
  std::size_t window_change_count = 0;
  const auto handle_response = [&](std::string_view line) {
    EtcdEntries entries;
    for (const json& event : parse_watch_events(line)) {
      history_->read_entry(event.at("kv"), event.value("type", "PUT") == "DELETE", entries);
    }
    handle_changes(entries);
    if (const Timestamp now = get_monotonic_time(); now >= window_end_time) {
      window_end_time = now + kBurstWindow;
      window_change_count = 0;
    }
    window_change_count += entries.size();
  };
  std::string input;
  Endpoint& endpoint = get_endpoint();
  endpoint.call_method(endpoint.watch_client, "/v3/watch", {{"create_request", range}}, [&](std::string_view data) {
    for (std::size_t end = data.find('\n'); end != std::string_view::npos; end = data.find('\n')) {
      handle_response(std::exchange(input, {}).append(data, 0, end));
      data.remove_prefix(end + 1);
    }
    input += data;
    if (input.size() > kMaxWatchResponseSize) throw std::runtime_error("a watch response of etcd exceeds 16 MB");
    return window_change_count <= kBurstChangeCount;
  });
  if (window_change_count <= kBurstChangeCount) throw std::runtime_error("etcd closed the watch");
}

void EtcdClient::record_progress(Timestamp start_time) {
  const std::scoped_lock lock(progress_mutex_);
  progress_ = {start_time, history_->get_revision(), history_->get_key_count()};
}

bool EtcdClient::has_watch_stalled() {
  std::unique_lock lock(progress_mutex_);
  const WatchProgress progress = progress_;
  lock.unlock();
  const std::int64_t revision = std::exchange(checked_revision_, lease_revision_);
  if (std::exchange(checked_progress_, progress) != progress || progress.start_time == kNever ||
      revision <= progress.revision)
    return false;
  json range = create_key_range(key_prefix_);
  range.update(
      {{"revision", revision}, {"min_mod_revision", progress.revision + 1}, {"keys_only", true}, {"limit", 1}});
  const json response = get_endpoint().call_method("/v3/kv/range", range);
  // `count` ignores min_mod_revision, so it reveals a deletion.
  return response.contains("kvs") || response.value("count", "0") != std::to_string(progress.key_count);
}

void EtcdClient::cancel_long_calls() {
  for (const auto& endpoint : endpoints_) {
    endpoint->watch_client.cancel_request();
    endpoint->long_call_client.cancel_request();
    endpoint->authentication_client.cancel_request();
  }
}

}  // namespace vuora
