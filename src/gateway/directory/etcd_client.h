#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "gateway/directory/etcd_config.h"

namespace vuora {

/// Values by key, without the key prefix. An unset value is a deletion.
using EtcdEntries = std::map<std::string, std::optional<std::string>>;
using LeaseId = std::string;  // etcd's JSON API represents a 64-bit integer as decimal text.

/// The calls of etcd's v3 JSON API that the directory needs, on keys under the configured prefix. Each call uses the
/// current endpoint and throws std::exception if it fails. One thread may list and watch while another holds a lease.
class EtcdClient {
 public:
  using EntryHandler = std::function<void(const EtcdEntries&)>;

  explicit EtcdClient(const EtcdConfig& config);
  ~EtcdClient();

  [[nodiscard]] std::size_t get_endpoint_count() const { return endpoints_.size(); }
  /// Skips the endpoints that do not answer a probe, if another does.
  /// Also cancels the watch, which could not tell a silent endpoint from an unchanged directory.
  void select_next_endpoint();

  [[nodiscard]] LeaseId grant_lease(std::chrono::seconds time_to_live);
  /// Returns false if the lease no longer exists.
  [[nodiscard]] bool renew_lease(const LeaseId& lease_id);
  void revoke_lease(const LeaseId& lease_id);
  /// Stores the entry under the lease. Returns false, and stores nothing, if the key has another value.
  [[nodiscard]] bool claim_key(const std::string& key, const std::string& value, const LeaseId& lease_id);
  /// Stores an entry that does not expire.
  void put_entry(const std::string& key, const std::string& value);

  /// Returns all entries. The next watch continues from them.
  [[nodiscard]] EtcdEntries list_entries();
  /// Returns false if a watch cannot continue without a listing: etcd was compacted, wiped or restored since.
  [[nodiscard]] bool verify_history();
  /// Passes on each change after the last listing or watch. Returns in a burst of changes: etcd sends the rest to a
  /// later watch in one response, at a fifth of the cost.
  void watch_entries(const EntryHandler& handle_changes);
  /// Returns whether the watch has delivered nothing since the previous call, and lacks a change that etcd had
  /// at the lease renewal before that call. For the thread that holds the lease.
  [[nodiscard]] bool has_watch_stalled();
  /// Makes a listing, a watch or an authentication in progress fail.
  void cancel_long_calls();

 private:
  class Endpoint;
  class History;

  struct WatchProgress {
    Timestamp start_time = kNever;  // kNever unless a watch is running.
    std::int64_t revision = 0;
    std::size_t key_count = 0;

    bool operator==(const WatchProgress&) const = default;
  };

  void record_progress(Timestamp start_time);
  void run_watch(const EntryHandler& handle_changes);
  [[nodiscard]] Endpoint& get_endpoint() const { return *endpoints_[endpoint_index_ % endpoints_.size()]; }

  std::string key_prefix_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
  std::atomic<std::size_t> endpoint_index_;
  std::unique_ptr<History> history_;
  std::mutex progress_mutex_;
  WatchProgress progress_;
  std::int64_t lease_revision_ = 0;    // etcd's revision at the last renewal.
  std::int64_t checked_revision_ = 0;  // This and the next are as of the last has_watch_stalled.
  WatchProgress checked_progress_;
};

}  // namespace vuora
