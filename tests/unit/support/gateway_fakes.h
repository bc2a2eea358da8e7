#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>

#include "core/ledger/ledger_sink.h"
#include "core/session/gateway/access_policy.h"

namespace vuora {

/// Cluster keys, and a wall clock that stands still.
class FakePolicy final : public AccessPolicy {
 public:
  static constexpr ClusterKey kKey{.key_id = 1, .secret = {7}};
  static constexpr WallTime kNow{1h};

  [[nodiscard]] static Token create_token(SessionId session_id, Role role, Duration remaining_lifetime = 24h) {
    return issue_token(kKey, {.session_id = session_id,
                              .account = "acme",
                              .role = role,
                              .issue_time = WallTime{},
                              .expiry_time = kNow + remaining_lifetime});
  }

  [[nodiscard]] std::optional<ClusterKey> find_key(std::uint32_t key_id) const override {
    const auto key = std::ranges::find(keys, key_id, &ClusterKey::key_id);
    return key != keys.end() ? std::optional(*key) : std::nullopt;
  }

  [[nodiscard]] AccessDecision check_claims(const TokenClaims& claims) const override {
    if (claims.expiry_time <= wall_time)
      return {.refusal = CloseReason::token_expired, .accepts_handovers = accepts_handovers};
    return {.weight = claims.weight,
            .remaining_key_lifetime = claims.key_id == kKey.key_id ? remaining_key_lifetime : std::nullopt};
  }

  [[nodiscard]] std::optional<AccountSettings> find_account(std::string_view name) const override {
    return account && account->name == name ? account : std::nullopt;
  }

  WallTime wall_time = kNow;
  std::optional<AccountSettings> account;
  bool accepts_handovers = false;
  std::vector<ClusterKey> keys{kKey};
  std::optional<Duration> remaining_key_lifetime;  // Of kKey.
};

/// Counts the slots that a gateway opens, and stores only the clients' records.
struct FakeLedger final : LedgerSink {
  struct Slot final : LedgerSlot {
    explicit Slot(FakeLedger& owner) : ledger(owner) {}

    void write_intent(Traffic /*traffic*/) override {}
    void write_gateway_record(const GatewayRecord& record) override {
      if (std::exchange(epoch, record.identity.epoch) != record.identity.epoch) ledger.store_record({record.identity});
    }
    void write_client_record(const ClientRecord& record) override { ledger.store_record(record); }
    void write_account(std::string_view account) override {
      const std::scoped_lock lock(ledger.mutex);
      ledger.written_accounts.emplace_back(account);
    }
    void request_upload() override {}
    void list_hot_memory(PrefetchList& /*list*/) const override {}

    FakeLedger& ledger;
    Epoch epoch = 0;
  };

  std::unique_ptr<LedgerSlot> open_slot(const ConnectionIdentity& /*identity*/, std::string_view /*account*/) override {
    ++slot_count;
    return std::make_unique<Slot>(*this);
  }

  std::optional<std::uint64_t> store_handover(std::span<const GatewayRecord> /*gateway_records*/,
                                              std::span<const ClientRecord> records,
                                              std::string_view /*account*/) override {
    for (const ClientRecord& record : records) store_record(record);
    return 0;
  }

  [[nodiscard]] bool is_durable(std::uint64_t /*ticket*/) const override { return true; }

  void store_record(const ClientRecord& record) {
    const std::scoped_lock lock(mutex);
    ClientRecord& stored = client_records[record.identity.connection_id];
    const Epoch epoch = std::max(stored.identity.epoch, record.identity.epoch);
    if (record.version >= stored.version) stored = record;
    stored.identity.epoch = epoch;
  }

  std::atomic<std::size_t> slot_count = 0;
  std::mutex mutex;
  std::map<ConnectionId, ClientRecord> client_records;
  std::vector<std::string> written_accounts;  // After the opening of a slot.
};

}  // namespace vuora
