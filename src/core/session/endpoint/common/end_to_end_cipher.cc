#include "core/session/endpoint/common/end_to_end_cipher.h"

#include "core/protocol/crypto.h"
#include "core/transport/datagram_format.h"

namespace vuora {
namespace {

// One key then seals at most 16 GB of the largest frames, which is far below AES-GCM's limit.
constexpr unsigned kPayloadKeyUpdateShift = 12;
constexpr std::size_t kMaxCandidateCounterpartCount = 8;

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

EndToEndCipher::EndToEndCipher(SessionId session_id, Role role, std::uint64_t instance_id, ByteView broker_secret,
                               const std::optional<ObserverClaims>& observer)
    : role_(role),
      salt_(derive_salt(broker_secret, session_id, observer)),
      key_share_{instance_id, key_pair_.get_public_key()} {
  key_share_.authenticator = compute_authenticator(role, key_share_);
}

Secret EndToEndCipher::compute_authenticator(Role role, const KeyShare& share) const {
  ByteVector context;
  encode_value(role, context);
  encode_value(share.instance_id, context);
  encode_value(share.public_key, context);
  return derive_secret(salt_, "vuora key share", context);
}

bool EndToEndCipher::add_counterpart(const KeyShare& share) {
  const Secret expected = compute_authenticator(role_ == Role::desktop ? Role::client : Role::desktop, share);
  if (!are_secrets_equal(expected, share.authenticator)) return false;
  if (std::ranges::count(used_ids_, share.instance_id) > 0 ||
      std::ranges::count(candidate_counterparts_, share.instance_id, &Counterpart::instance_id) > 0) {
    return true;
  }
  const std::optional<Secret> shared_secret = key_pair_.compute_shared_secret(share.public_key);
  if (!shared_secret) return false;
  const Secret master_secret = extract_secret(salt_, *shared_secret);
  const auto create_cipher = [&](const KeyShare& sender, const KeyShare& receiver) {
    const ByteView shares = context_encoder_.encode_message(std::array{sender, receiver});
    return AeadCipher(derive_secret(master_secret, "vuora payload", shares), kPayloadKeyUpdateShift);
  };
  if (candidate_counterparts_.size() == kMaxCandidateCounterpartCount) candidate_counterparts_.pop_front();
  candidate_counterparts_.push_back(
      {share.instance_id, create_cipher(key_share_, share), create_cipher(share, key_share_)});
  return true;
}

bool EndToEndCipher::select_counterpart(std::uint64_t instance_id) {
  const auto counterpart = std::ranges::find(candidate_counterparts_, instance_id, &Counterpart::instance_id);
  if (counterpart == candidate_counterparts_.end()) return false;
  selected_counterpart_ = std::move(*counterpart);
  candidate_counterparts_.erase(counterpart);
  used_ids_.push_back(instance_id);
  return true;
}

void EndToEndCipher::retire_counterpart() { selected_counterpart_.reset(); }

std::optional<std::uint64_t> EndToEndCipher::get_selected_id() const {
  return selected_counterpart_ ? std::optional(selected_counterpart_->instance_id) : std::nullopt;
}

bool EndToEndCipher::is_retired(std::uint64_t instance_id) const {
  return get_selected_id() != instance_id && std::ranges::count(used_ids_, instance_id) > 0;
}

ByteView EndToEndCipher::seal_payload(const SealContext& context, ByteView plaintext) {
  const SealHeader header{static_cast<std::uint32_t>(key_share_.instance_id), next_sequence_};
  const std::size_t size = plaintext.size() + kSealOverhead;
  sealed_.resize(std::max(sealed_.size(), size));
  std::memcpy(sealed_.data(), &header, sizeof(header));
  selected_counterpart_.value().send_cipher.seal_message(next_sequence_++, context_encoder_.encode_message(context),
                                                         plaintext, &sealed_[sizeof(header)]);
  return ByteView(sealed_).first(size);
}

EndToEndCipher::Counterpart* EndToEndCipher::find_sender(ByteView sealed) {
  if (sealed.size() < kSealOverhead) return nullptr;
  const auto is_sender = [sender_id =
                              load_header<SealHeader>(sealed).sender_id.value()](const Counterpart& counterpart) {
    return static_cast<std::uint32_t>(counterpart.instance_id) == sender_id;
  };
  if (selected_counterpart_ && is_sender(*selected_counterpart_)) return &*selected_counterpart_;
  const auto counterpart = std::ranges::find_if(candidate_counterparts_, is_sender);
  return counterpart != candidate_counterparts_.end() ? &*counterpart : nullptr;
}

std::optional<EndToEndCipher::Plaintext> EndToEndCipher::open_payload(const SealContext& context,
                                                                      MutableByteView sealed) {
  Counterpart* const sender = find_sender(sealed);
  if (sender == nullptr) return std::nullopt;
  const MutableByteView body = sealed.subspan(sizeof(SealHeader));
  if (!sender->receive_cipher.open_message(load_header<SealHeader>(sealed).sequence,
                                           context_encoder_.encode_message(context), body, body.data())) {
    return std::nullopt;
  }
  return Plaintext{sender->instance_id, body.first(body.size() - kAeadTagSize)};
}

}  // namespace vuora
