#pragma once

// A systematic Reed-Solomon code over GF(2^8) with a Cauchy matrix: any k fragments of a block restore its k data
// fragments.

#include "core/base/buffer_pool.h"
#include "core/repair/fragment_set.h"

namespace vuora {

struct ParityFragment {
  std::size_t fragment_index = 0;
  PooledBuffer buffer;
};

/// Fills `parity` with the first parity fragments of `body`. Its size is a multiple of the fragment size.
void encode_parity(const FragmentLayout& layout, ByteView body, MutableByteView parity);

/// Computes the data fragments of `body` that `received` lacks. `received.can_decode_frame()` must be true, and
/// `parity` must hold the parity fragments in `received`.
void restore_data(const FragmentSet& received, std::span<const ParityFragment> parity, MutableByteView body);

}  // namespace vuora
