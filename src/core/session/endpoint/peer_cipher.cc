#include "core/session/endpoint/peer_cipher.h"

#include "core/protocol/crypto.h"
#include "core/transport/datagram_format.h"

namespace vuora {
namespace {

// One key then seals at most 16 GB of the largest frames, which is far below AES-GCM's limit.
constexpr unsigned kPayloadKeyUpdateShift = 12;
constexpr std::size_t kMaxCandidatePeerCount = 8;

struct SealHeader {
  boost::endian::big_uint32_t sender_id;  // The low bits of the instance id.
  boost::endian::big_uint48_t sequence;   // It lasts nine years at a million payloads a second.
};

static_assert(sizeof(SealHeader) + kAeadTagSize == kSealOverhead);

Secret derive_salt(ByteView broker_secret, SessionId session_id, const std::optional<ObserverClaims>& observer) {
  ByteVector context;
  encode_value(session_id, context);
  if (observer) encode_value(*observer, context);
  return derive_secret(extract_secret({}, broker_secret), "vuora session", context);
}

}  // namespace

PeerCipher::PeerCipher(SessionId session_id, Role role, std::uint64_t instance_id, ByteView broker_secret,
                       const std::optional<ObserverClaims>& observer)
    : role_(role),
      salt_(derive_salt(broker_secret, session_id, observer)),
      key_share_{instance_id, key_pair_.get_public_key()} {
  key_share_.authenticator = compute_authenticator(role, key_share_);
}

Secret PeerCipher::compute_authenticator(Role role, const KeyShare& share) const {
  ByteVector context;
  encode_value(role, context);
  encode_value(share.instance_id, context);
  encode_value(share.public_key, context);
  return derive_secret(salt_, "vuora key share", context);
}

bool PeerCipher::add_peer(const KeyShare& share) {
  const Secret expected = compute_authenticator(role_ == Role::desktop ? Role::client : Role::desktop, share);
  if (!are_secrets_equal(expected, share.authenticator)) return false;
  if (std::ranges::count(used_ids_, share.instance_id) > 0 ||
      std::ranges::count(candidate_peers_, share.instance_id, &Peer::instance_id) > 0) {
    return true;
  }
  const std::optional<Secret> shared_secret = key_pair_.compute_shared_secret(share.public_key);
  if (!shared_secret) return false;
  const Secret master_secret = extract_secret(salt_, *shared_secret);
  const auto create_cipher = [&](const KeyShare& sender, const KeyShare& receiver) {
    const ByteView shares = context_encoder_.encode_message(std::array{sender, receiver});
    return AeadCipher(derive_secret(master_secret, "vuora payload", shares), kPayloadKeyUpdateShift);
  };
  if (candidate_peers_.size() == kMaxCandidatePeerCount) candidate_peers_.pop_front();
  candidate_peers_.push_back({share.instance_id, create_cipher(key_share_, share), create_cipher(share, key_share_)});
  return true;
}

bool PeerCipher::select_peer(std::uint64_t instance_id) {
  const auto peer = std::ranges::find(candidate_peers_, instance_id, &Peer::instance_id);
  if (peer == candidate_peers_.end()) return false;
  selected_peer_ = std::move(*peer);
  candidate_peers_.erase(peer);
  used_ids_.push_back(instance_id);
  return true;
}

void PeerCipher::retire_peer() { selected_peer_.reset(); }

std::optional<std::uint64_t> PeerCipher::get_selected_id() const {
  return selected_peer_ ? std::optional(selected_peer_->instance_id) : std::nullopt;
}

bool PeerCipher::is_retired(std::uint64_t instance_id) const {
  return get_selected_id() != instance_id && std::ranges::count(used_ids_, instance_id) > 0;
}

ByteView PeerCipher::seal_payload(const SealContext& context, ByteView plaintext) {
  const SealHeader header{static_cast<std::uint32_t>(key_share_.instance_id), next_sequence_};
  const std::size_t size = plaintext.size() + kSealOverhead;
  sealed_.resize(std::max(sealed_.size(), size));
  std::memcpy(sealed_.data(), &header, sizeof(header));
  selected_peer_.value().send_cipher.seal_message(next_sequence_++, context_encoder_.encode_message(context), plaintext,
                                                  &sealed_[sizeof(header)]);
  return ByteView(sealed_).first(size);
}

PeerCipher::Peer* PeerCipher::find_sender(ByteView sealed) {
  if (sealed.size() < kSealOverhead) return nullptr;
  const auto is_sender = [sender_id = load_header<SealHeader>(sealed).sender_id.value()](const Peer& peer) {
    return static_cast<std::uint32_t>(peer.instance_id) == sender_id;
  };
  if (selected_peer_ && is_sender(*selected_peer_)) return &*selected_peer_;
  const auto peer = std::ranges::find_if(candidate_peers_, is_sender);
  return peer != candidate_peers_.end() ? &*peer : nullptr;
}

std::optional<PeerCipher::Plaintext> PeerCipher::open_payload(const SealContext& context, MutableByteView sealed) {
  Peer* const sender = find_sender(sealed);
  if (sender == nullptr) return std::nullopt;
  const MutableByteView body = sealed.subspan(sizeof(SealHeader));
  if (!sender->receive_cipher.open_message(load_header<SealHeader>(sealed).sequence,
                                           context_encoder_.encode_message(context), body, body.data())) {
    return std::nullopt;
  }
  return Plaintext{sender->instance_id, body.first(body.size() - kAeadTagSize)};
}

}  // namespace vuora
