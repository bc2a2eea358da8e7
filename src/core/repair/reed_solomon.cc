#include "core/repair/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <boost/container/static_vector.hpp>

namespace vuora {
namespace {

constexpr std::size_t kMaxColumnCount = FragmentLayout::kMaxBlockDataCount;
constexpr std::size_t kMaxRowCount = FragmentLayout::kMaxBlockParityCount;
constexpr std::size_t kTableBytesPerCoefficient = 32;

using Matrix = boost::container::static_vector<std::uint8_t, kMaxRowCount * kMaxColumnCount>;  // Row-major.
using IndexList = boost::container::static_vector<std::size_t, kMaxColumnCount>;
using PointerList = boost::container::static_vector<std::uint8_t*, kMaxColumnCount>;

/// Fragments of one block, each with its column (data) or row (parity) in the Cauchy matrix.
struct Shards {
  IndexList indexes;
  PointerList pointers;

  void add_shard(std::size_t index, const std::uint8_t* bytes) {
    indexes.push_back(index);
    pointers.push_back(const_cast<std::uint8_t*>(bytes));  // ISA-L declares its inputs without const.
  }
};

Matrix build_cauchy_matrix(const IndexList& rows, const IndexList& columns) {
  Matrix matrix;
  for (const std::size_t row : rows) {
    for (const std::size_t column : columns) {
      matrix.push_back(gf_inv(static_cast<std::uint8_t>((kMaxColumnCount + row) ^ column)));
    }
  }
  return matrix;
}

/// Computes `outputs = matrix × inputs` over vectors of `size` bytes.
void multiply_matrix(Matrix matrix, PointerList inputs, PointerList outputs, std::size_t size) {
  std::array<std::uint8_t, Matrix::static_capacity * kTableBytesPerCoefficient> tables;
  const auto column_count = static_cast<int>(inputs.size());
  const auto row_count = static_cast<int>(outputs.size());
  ec_init_tables(column_count, row_count, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(size), column_count, row_count, tables.data(), inputs.data(), outputs.data());
}

/// With parity = A × missing + B × present, returns [inverse(A) × B | inverse(A)], which maps the present data
/// followed by the parity to the missing data.
Matrix build_decoding_matrix(const IndexList& rows, const IndexList& present, const IndexList& missing) {
  const std::size_t order = missing.size();
  Matrix inverse(order * order);
  // Every square submatrix of a Cauchy matrix is invertible.
  gf_invert_matrix(build_cauchy_matrix(rows, missing).data(), inverse.data(), static_cast<int>(order));
  const Matrix present_matrix = build_cauchy_matrix(rows, present);
  Matrix matrix;
  for (std::size_t row = 0; row < order; ++row) {
    const ByteView inverse_row(&inverse[row * order], order);
    for (std::size_t column = 0; column < present.size(); ++column) {
      std::uint8_t& sum = matrix.emplace_back(0);
      for (std::size_t term = 0; term < order; ++term) {
        sum ^= gf_mul(inverse_row[term], present_matrix[(term * present.size()) + column]);
      }
    }
    matrix.insert(matrix.end(), inverse_row.begin(), inverse_row.end());
  }
  return matrix;
}

void restore_block(const FragmentSet& received, std::size_t block_index, std::span<const ParityFragment> parity,
                   MutableByteView body) {
  const FragmentLayout& layout = received.get_layout();
  const std::size_t block_count = layout.get_block_count();
  Shards present;
  Shards missing;
  for (std::size_t index = block_index; index < layout.get_data_count(); index += block_count) {
    (received.has_fragment(index) ? present : missing)
        .add_shard(index / block_count, &body[layout.get_data_offset(index)]);
  }
  if (missing.indexes.empty()) return;

  IndexList rows;
  PointerList inputs = present.pointers;
  for (const ParityFragment& fragment : parity) {
    if (rows.size() == missing.indexes.size()) break;
    if (layout.get_block_index(fragment.fragment_index) != block_index) continue;
    rows.push_back((fragment.fragment_index - layout.get_data_count()) / block_count);
    inputs.push_back(fragment.buffer.get_bytes().data());
  }
  // The last data fragment overlaps its predecessor, and ISA-L does not define the result for overlapping buffers.
  const std::size_t size = layout.get_fragment_size();
  ByteVector restored(missing.pointers.size() * size);
  PointerList outputs;
  for (std::size_t offset = 0; offset < restored.size(); offset += size) outputs.push_back(&restored[offset]);
  multiply_matrix(build_decoding_matrix(rows, present.indexes, missing.indexes), inputs, outputs, size);
  for (std::size_t index = 0; index < outputs.size(); ++index)
    std::copy_n(outputs[index], size, missing.pointers[index]);
}

}  // namespace

void encode_parity(const FragmentLayout& layout, ByteView body, MutableByteView parity) {
  const std::size_t block_count = layout.get_block_count();
  const std::size_t fragment_size = layout.get_fragment_size();
  const std::size_t parity_count = parity.size() / fragment_size;
  for (std::size_t block_index = 0; block_index < std::min(block_count, parity_count); ++block_index) {
    Shards inputs;
    for (std::size_t index = block_index; index < layout.get_data_count(); index += block_count) {
      inputs.add_shard(index / block_count, &body[layout.get_data_offset(index)]);
    }
    Shards outputs;
    for (std::size_t index = block_index; index < parity_count; index += block_count) {
      outputs.add_shard(index / block_count, &parity[index * fragment_size]);
    }
    multiply_matrix(build_cauchy_matrix(outputs.indexes, inputs.indexes), inputs.pointers, outputs.pointers,
                    fragment_size);
  }
}

void restore_data(const FragmentSet& received, std::span<const ParityFragment> parity, MutableByteView body) {
  for (std::size_t block_index = 0; block_index < received.get_layout().get_block_count(); ++block_index) {
    restore_block(received, block_index, parity, body);
  }
}

}  // namespace vuora
