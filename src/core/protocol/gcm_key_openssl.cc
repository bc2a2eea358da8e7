#include <openssl/evp.h>

#include <cstdlib>
#include <stdexcept>

#include "core/protocol/gcm_key.h"

namespace vuora {
namespace {

/// An initialized context fails only on misuse, and continuing could send plaintext.
void abort_on_failure(int result) {
  if (result != 1) std::abort();
}

class OpensslGcmKey final : public GcmKey {
 public:
  explicit OpensslGcmKey(GcmKeyBytes key) {
    if (!context_ || EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) != 1) {
      throw std::runtime_error("OpenSSL cannot initialize AES-128-GCM");
    }
  }

  void seal_message(const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
                    std::uint8_t* output) override {
    start_message(AeadOperation::seal, nonce, associated_data);
    process_bytes(plaintext, output);
    write_tag(output + plaintext.size());
  }

  bool open_message(const GcmNonce& nonce, ByteView associated_data, ByteView ciphertext,
                    std::uint8_t* output) override {
    start_message(AeadOperation::open, nonce, associated_data);
    process_bytes(ciphertext, output);
    return verify_tag(ciphertext.data() + ciphertext.size());
  }

  void start_message(AeadOperation operation, const GcmNonce& nonce, ByteView associated_data) override {
    const int direction = operation == AeadOperation::seal ? 1 : 0;
    abort_on_failure(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), direction));
    process_bytes(associated_data, nullptr);
  }

  void process_bytes(ByteView input, std::uint8_t* output) override {
    if (input.empty()) return;
    int size = static_cast<int>(input.size());
    abort_on_failure(EVP_CipherUpdate(context_.get(), output, &size, input.data(), size));
  }

  void write_tag(std::uint8_t* tag) override {
    abort_on_failure(finish_message());
    abort_on_failure(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kAeadTagSize, tag));
  }

  bool verify_tag(const std::uint8_t* tag) override {
    abort_on_failure(
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kAeadTagSize, const_cast<std::uint8_t*>(tag)));
    return finish_message() == 1;
  }

 private:
  int finish_message() {
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &size);
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<GcmKey> create_openssl_gcm_key(GcmKeyBytes key) { return std::make_unique<OpensslGcmKey>(key); }

}  // namespace vuora
