#include "platform/io/random.h"

#include <openssl/rand.h>

#include <stdexcept>

namespace vuora {

void fill_random_bytes(MutableByteView bytes) {
  if (RAND_bytes(bytes.data(), static_cast<int>(bytes.size())) != 1) {
    throw std::runtime_error("OpenSSL cannot generate random bytes");
  }
}

}  // namespace vuora
