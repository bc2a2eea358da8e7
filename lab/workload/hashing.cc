#include "lab/workload/hashing.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects the XXH3 functions to AVX2 or AVX-512 at run time.
#endif

namespace vuora {

std::uint64_t compute_checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::uint64_t derive_seed(std::string_view purpose, std::initializer_list<std::uint64_t> values) {
  return XXH3_64bits_withSeed(values.begin(), values.size() * sizeof(std::uint64_t),
                              compute_checksum(view_as_bytes(purpose)));
}

}  // namespace vuora
