#pragma once

#include <cstring>
#include <optional>

#include "core/session/endpoint/common/checksum.h"
#include "core/session/endpoint/common/record_store.h"

// One value in the last bytes of a RecordStore's region, which no record uses. A `Value` has no padding, and has the
// fields `checksum`, of 32 bits, and `format_version`.

namespace vuora {

inline constexpr std::size_t kReservedValueOffset = RecordStore::kRegionSize - RecordStore::kReservedSize;

template <typename Value>
[[nodiscard]] std::uint32_t compute_reserved_checksum(SessionId session_id, Value value) {
  static_assert(sizeof(Value) <= RecordStore::kReservedSize && std::has_unique_object_representations_v<Value>);
  value.checksum = 0;
  return extend_checksum(extend_checksum(0, &session_id, sizeof(session_id)), &value, sizeof(value));
}

/// Returns the value of `session_id`, if `region` is not null and has an intact one of the current format.
template <typename Value>
[[nodiscard]] std::optional<Value> load_reserved_value(const std::uint8_t* region, SessionId session_id) {
  if (region == nullptr) return std::nullopt;
  Value value;
  std::memcpy(&value, region + kReservedValueOffset, sizeof(value));
  const bool is_intact =
      value.format_version == Value{}.format_version && value.checksum == compute_reserved_checksum(session_id, value);
  return is_intact ? std::optional(value) : std::nullopt;
}

/// Does nothing if `region` is null.
template <typename Value>
void save_reserved_value(std::uint8_t* region, SessionId session_id, Value value) {
  if (region == nullptr) return;
  value.checksum = compute_reserved_checksum(session_id, value);
  std::memcpy(region + kReservedValueOffset, &value, sizeof(value));
}

}  // namespace vuora
