#pragma once

#include <array>
#include <variant>

#include "core/protocol/aead.h"
#include "platform/quic/webtransport_connection.h"

namespace vuora {

/// Makes every client prove its address with a Retry token before the gateway keeps any state for it. A Retry packet
/// is a tenth of the size of the Initial packet that it answers.
class AddressValidator {
 public:
  struct Retry {
    ByteView bytes;  // Empty if the packet needs no answer.
  };

  AddressValidator();

  /// `packet` must pass is_quic_initial. Returns nothing if its token is forged, expired or another address's. The
  /// result's views are valid until the next call.
  [[nodiscard]] std::optional<std::variant<Retry, ValidatedInitial>> handle_initial(const QuicPacket& packet,
                                                                                    Timestamp now);
  /// Call if the kernel has accepted the latest Retry.
  void record_sent_retry();

 private:
  /// The Retry packets for one attempt. Its ledger record gets them, unless another attempt has overwritten them.
  struct RetryRecord {
    std::size_t attempt_hash = 0;
    Timestamp time;
    std::int64_t count = 0;
    WireBytes size;
  };

  [[nodiscard]] RetryRecord& find_or_replace_record(const SocketAddress& peer_address, ByteView connection_id);

  Secret secret_;
  std::vector<RetryRecord> records_;
  RetryRecord* latest_record_ = nullptr;
  ByteVector output_;
};

}  // namespace vuora
