#pragma once

#include <array>
#include <memory>

#include "core/base/bytes.h"

namespace vuora {

class PrefetchList;

using Secret = std::array<std::uint8_t, 32>;

/// The secrets of one channel, as one of its two ends sees them.
struct ChannelSecrets {
  Secret send{};
  Secret receive{};
};

/// Exported from one TLS handshake.
struct ConnectionSecrets {
  ChannelSecrets stream;
  ChannelSecrets datagram;
};

inline constexpr std::size_t kAeadTagSize = 16;

enum class AeadOperation : std::uint8_t { seal, open };

/// Returns HKDF-Extract with SHA-256.
[[nodiscard]] Secret extract_secret(const Secret& salt, ByteView key_material);
/// Returns HKDF-Expand with SHA-256 of `secret`, where the info is `label` followed by `context`.
[[nodiscard]] Secret derive_secret(const Secret& secret, std::string_view label, ByteView context);

/// AES-128-GCM for one direction of one channel. The nonce comes from the sequence number, so the caller must never
/// seal two messages with the same one. Not thread-safe.
class AeadCipher {
 public:
  /// A new key is derived from `secret` for each `2^key_update_shift` sequence numbers.
  AeadCipher(const Secret& secret, unsigned key_update_shift);
  AeadCipher(AeadCipher&&) noexcept;
  AeadCipher& operator=(AeadCipher&&) noexcept;
  ~AeadCipher();

  /// Writes `plaintext.size() + kAeadTagSize` bytes to `output`, which may equal `plaintext.data()`.
  void seal_message(std::uint64_t sequence, ByteView associated_data, ByteView plaintext, std::uint8_t* output);

  /// Writes `sealed.size() - kAeadTagSize` bytes to `output`, which may equal `sealed.data()`.
  /// Returns false, with `output` overwritten, if `sealed` is not authentic.
  [[nodiscard]] bool open_message(std::uint64_t sequence, ByteView associated_data, ByteView sealed,
                                  std::uint8_t* output);

  /// Starts a message that is processed in pieces. It ends with write_tag if sealed, or verify_tag if opened, and no
  /// other message may be processed before then.
  void start_message(AeadOperation operation, std::uint64_t sequence, ByteView associated_data);
  /// Writes `input.size()` bytes to `output`.
  void process_bytes(ByteView input, std::uint8_t* output);
  void write_tag(std::uint8_t* tag);
  [[nodiscard]] bool verify_tag(const std::uint8_t* tag);

  void list_hot_memory(PrefetchList& list) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace vuora
