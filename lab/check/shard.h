#pragma once

#include <filesystem>
#include <functional>

#include "lab/check/mergeable.h"
#include "lab/scenario/scenario.h"

namespace vuora {

/// `loaded`: another shard judges the session, but it was on one of this shard's gateways.
VUORA_ENUM(SessionScope, absent, loaded, judged);
VUORA_ENUM(Recipients, all_shards, first_shard);

/// The part of a run that one host checks: some gateways, and the sessions that used them. The default is the whole
/// run. All shards make the same calls of merge_values in the same order. See journal/divided-check.md.
struct Shard {
  /// Sends `bytes`, and returns those of every shard in order, or nothing if this one is no recipient.
  using Exchange = std::function<std::vector<ByteVector>(const ByteVector& bytes, Recipients recipients)>;

  std::size_t index = 0;
  std::size_t count = 1;
  std::filesystem::path table_directory;  // Takes the place of the run directory for the tables.
  std::vector<SessionScope> session_scopes;
  Exchange exchange;

  [[nodiscard]] bool is_whole_run() const { return !exchange; }
  [[nodiscard]] bool has_gateway(GatewayId gateway) const { return gateway % count == index; }

  /// Returns the merge of every shard's `value`.
  template <typename Value>
  [[nodiscard]] Value merge_values(Value value, Recipients recipients = Recipients::all_shards) const {
    if (is_whole_run()) return value;
    ByteVector bytes;
    pack_value(value, bytes);
    value = {};
    for (const ByteVector& part : exchange(bytes, recipients)) {
      ByteView input = part;
      merge_value(value, unpack_value<Value>(input));
    }
    return value;
  }
};

/// Returns false if an access link couples the flows of several gateways, which no shard could then judge alone.
[[nodiscard]] inline bool can_divide_check(const Scenario& scenario) {
  const auto is_shared = [](const auto& item) {
    return item.link.sessions_per_link > 1 || item.link.cross_traffic_flows > 0;
  };
  return std::ranges::none_of(scenario.groups, is_shared) && std::ranges::none_of(scenario.events, is_shared);
}

}  // namespace vuora
