#pragma once

#include <deque>

#include "core/protocol/codec.h"
#include "core/protocol/frame.h"
#include "core/protocol/observer.h"
#include "core/session/endpoint/common/end_to_end_messages.h"

namespace vuora {

VUORA_ENUM(PayloadKind, message, cursor, frame);

/// The fields that a gateway reads beside a sealed payload. The seal authenticates them.
struct SealContext {
  PayloadKind kind = PayloadKind::message;
  std::uint64_t index = 0;
  std::uint64_t reference = 0;  // As in FrameDescriptor::Packed.

  [[nodiscard]] static SealContext from_frame(const FrameDescriptor& descriptor) {
    return {PayloadKind::frame, descriptor.index, descriptor.pack_members().reference};
  }
};

/// Seals and opens the payloads between one instance of an end and the instances of the other end, its counterparts.
/// The key pair is new for each instance and the sequence number never restarts, so no nonce repeats under a key.
/// docs/security.md defines the keys and the format.
class EndToEndCipher {
 public:
  struct Plaintext {
    std::uint64_t sender_id = 0;
    ByteView bytes;
  };

  /// `broker_secret` may be empty. The keys depend on `observer`, so that a gateway cannot change what the desktop is
  /// told.
  EndToEndCipher(SessionId session_id, Role role, std::uint64_t instance_id, ByteView broker_secret,
                 const std::optional<ObserverClaims>& observer = std::nullopt);

  [[nodiscard]] const KeyShare& get_key_share() const { return key_share_; }
  /// Derives the keys for a counterpart. Returns false if `share` is invalid or was made with another broker secret.
  [[nodiscard]] bool add_counterpart(const KeyShare& share);
  /// Seals for `instance_id` from now on. Returns false, and changes nothing, if that counterpart is selected already,
  /// is unknown, or was selected before: a gateway could replay that counterpart's traffic.
  bool select_counterpart(std::uint64_t instance_id);
  /// Erases the keys of the selected counterpart, which cannot be selected again.
  void retire_counterpart();
  [[nodiscard]] std::optional<std::uint64_t> get_selected_id() const;
  /// Returns whether `instance_id` was selected before, and is not any more.
  [[nodiscard]] bool is_retired(std::uint64_t instance_id) const;

  /// Returns `plaintext.size() + kSealOverhead` bytes, valid until the next call. A counterpart must be selected.
  [[nodiscard]] ByteView seal_payload(const SealContext& context, ByteView plaintext);
  /// Returns whether the keys of the counterpart that `sealed` names are known.
  [[nodiscard]] bool has_sender_keys(ByteView sealed) { return find_sender(sealed) != nullptr; }
  /// Decrypts `sealed` in place. Returns nothing if it is not authentic.
  [[nodiscard]] std::optional<Plaintext> open_payload(const SealContext& context, MutableByteView sealed);

 private:
  struct Counterpart {
    std::uint64_t instance_id = 0;
    AeadCipher send_cipher;
    AeadCipher receive_cipher;
  };

  [[nodiscard]] Secret compute_authenticator(Role role, const KeyShare& share) const;
  [[nodiscard]] Counterpart* find_sender(ByteView sealed);

  Role role_;
  Secret salt_;
  KeyPair key_pair_;
  KeyShare key_share_;
  std::uint64_t next_sequence_ = 0;
  std::optional<Counterpart> selected_counterpart_;
  std::deque<Counterpart>
      candidate_counterparts_;  // The key share of an instance that has exited may arrive after its successor's.
  std::vector<std::uint64_t> used_ids_;  // Of the counterparts that are or were selected.
  Encoder context_encoder_;
  ByteVector sealed_;
};

}  // namespace vuora
