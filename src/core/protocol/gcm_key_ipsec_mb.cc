#include "core/protocol/gcm_key.h"

#include "core/base/prefetch.h"

#if defined(__x86_64__) && defined(__linux__)

// The header aligns gcm_key_data, as its assembly code requires, only if LINUX is defined.
#define LINUX
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <stdexcept>

namespace vuora {
namespace {

/// Returns the function table for this processor, or null without AES-NI. The direct API keeps no state in it, so all
/// threads share one.
const IMB_MGR* get_function_table() {
  static const IMB_MGR* const table = []() -> const IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return nullptr;
    IMB_MGR* manager = alloc_mb_mgr(0);
    if (manager == nullptr) throw std::bad_alloc();
    init_mb_mgr_auto(manager, nullptr);
    if (const int error = imb_get_errno(manager)) throw std::runtime_error(imb_get_strerror(error));
    return manager;
  }();
  return table;
}

class IpsecMbGcmKey final : public GcmKey {
 public:
  IpsecMbGcmKey(const IMB_MGR* table, GcmKeyBytes key) : table_(table) {
    IMB_AES128_GCM_PRE(table_, key.data(), &key_);
  }
  ~IpsecMbGcmKey() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void seal_message(const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
                    std::uint8_t* output) override {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(table_, &key_, &context, output, plaintext.data(), plaintext.size(), nonce.data(),
                       associated_data.data(), associated_data.size(), output + plaintext.size(), kAeadTagSize);
  }

  bool open_message(const GcmNonce& nonce, ByteView associated_data, ByteView ciphertext,
                    std::uint8_t* output) override {
    gcm_context_data context;
    Tag expected_tag;
    IMB_AES128_GCM_DEC(table_, &key_, &context, output, ciphertext.data(), ciphertext.size(), nonce.data(),
                       associated_data.data(), associated_data.size(), expected_tag.data(), kAeadTagSize);
    return CRYPTO_memcmp(expected_tag.data(), ciphertext.data() + ciphertext.size(), kAeadTagSize) == 0;
  }

  void start_message(AeadOperation operation, const GcmNonce& nonce, ByteView associated_data) override {
    operation_ = operation;
    IMB_AES128_GCM_INIT(table_, &key_, &context_, nonce.data(), associated_data.data(), associated_data.size());
  }

  void process_bytes(ByteView input, std::uint8_t* output) override {
    if (operation_ == AeadOperation::seal) {
      IMB_AES128_GCM_ENC_UPDATE(table_, &key_, &context_, output, input.data(), input.size());
    } else {
      IMB_AES128_GCM_DEC_UPDATE(table_, &key_, &context_, output, input.data(), input.size());
    }
  }

  void write_tag(std::uint8_t* tag) override {
    IMB_AES128_GCM_ENC_FINALIZE(table_, &key_, &context_, tag, kAeadTagSize);
  }

  bool verify_tag(const std::uint8_t* tag) override {
    Tag expected_tag;
    IMB_AES128_GCM_DEC_FINALIZE(table_, &key_, &context_, expected_tag.data(), kAeadTagSize);
    return CRYPTO_memcmp(expected_tag.data(), tag, kAeadTagSize) == 0;
  }

  void list_hot_memory(PrefetchList& list) const override { list.add_object(*this); }

 private:
  using Tag = std::array<std::uint8_t, kAeadTagSize>;

  const IMB_MGR* table_;
  AeadOperation operation_ = AeadOperation::seal;
  gcm_context_data context_{};
  gcm_key_data key_{};
};

}  // namespace

std::unique_ptr<GcmKey> create_ipsec_mb_gcm_key(GcmKeyBytes key) {
  const IMB_MGR* table = get_function_table();
  return table != nullptr ? std::make_unique<IpsecMbGcmKey>(table, key) : nullptr;
}

}  // namespace vuora

#else

std::unique_ptr<vuora::GcmKey> vuora::create_ipsec_mb_gcm_key(GcmKeyBytes /*key*/) { return nullptr; }

#endif
