#include "core/ledger/minute_block.h"

#include <xxhash.h>

#include <bit>
#include <boost/endian/conversion.hpp>

#include "core/protocol/codec.h"

namespace vuora {
namespace {

constexpr std::size_t kBlockChecksumSize = 4;
/// An entry has about 170.
constexpr std::size_t kMaxEntryNumberCount = 1'024;

using EntryNumbers = std::vector<std::uint64_t>;

std::uint32_t compute_block_checksum(ConnectionKey key, Minute start, ByteView bytes) {
  const std::uint64_t seed =
      (key.first * 0x9e37'79b9'7f4a'7c15) + key.second + (start.time_since_epoch().count() << 32);
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

/// `numbers` are the previous entry's, and become those of `entry`.
void append_differences(const LedgerEntry& entry, EntryNumbers& numbers, ByteVector& output) {
  Encoder encoder;
  EntryNumbers previous = std::exchange(numbers, {});
  for (Decoder decoder(encoder.encode_message(entry)); const auto number = decoder.decode_value<std::uint64_t>();)
    numbers.push_back(*number);
  previous.resize(numbers.size());
  codec_detail::Writer writer(output);
  writer.write_value(numbers.size());
  for (std::size_t index = 0; index < numbers.size();) {
    writer.write_value(static_cast<std::int64_t>(numbers[index] - previous[index]));
    const std::size_t start_index = index++;
    if (numbers[start_index] != previous[start_index]) continue;
    while (index < numbers.size() && numbers[index] == previous[index]) ++index;
    writer.write_value(index - start_index - 1);
  }
}

/// Reverses append_differences. Returns false if the input is invalid.
bool apply_differences(Decoder& decoder, EntryNumbers& numbers) {
  const auto count = decoder.decode_value<std::size_t>();
  if (!count || *count > kMaxEntryNumberCount) return false;
  numbers.resize(*count);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const auto difference = decoder.decode_value<std::int64_t>();
    if (!difference) return false;
    numbers[index] += static_cast<std::uint64_t>(*difference);
    if (*difference == 0) index += decoder.decode_value<std::uint16_t>().value_or(0);
  }
  return true;
}

/// Returns a bit for each entry that is next to an end of `minutes`, or that corrects an earlier one.
unsigned select_entries(ByteView index, Minute start, MinuteRange minutes) {
  const auto count_passed_ends = [&](Minute minute) {
    return (minute >= minutes.start ? 1 : 0) + (minute >= minutes.end ? 1 : 0);
  };
  const auto get_minute = [&](std::size_t position) { return start + std::chrono::minutes{index[position] / 2}; };
  unsigned selection = 0;
  for (std::size_t position = 0; position < index.size(); ++position) {
    const Minute previous = position > 0 ? get_minute(position - 1) : start - 1min;
    const Minute next = position + 1 < index.size() ? get_minute(position + 1) : start + kBlockDuration;
    if (index[position] % 2 != 0 || count_passed_ends(previous) != count_passed_ends(next)) selection |= 1U << position;
  }
  return selection;
}

}  // namespace

void seal_block(ConnectionKey key, Minute start, ByteVector& content) {
  const std::uint32_t checksum = compute_block_checksum(key, start, content);
  content.resize(content.size() + kBlockChecksumSize);
  boost::endian::store_little_u32(&content[content.size() - kBlockChecksumSize], checksum);
}

std::vector<MinuteBlock> encode_blocks(const ConnectionHistory& history) {
  std::vector<MinuteBlock> blocks;
  LedgerEntry cumulative = history.get_entries().begin()->second;
  EntryNumbers numbers;
  std::vector<ByteVector> indexes;
  LedgerTotals previous_totals;
  LedgerTotals previous_minimum;
  LedgerTotals minimum;
  for (const auto& [minute, entry] : history.get_entries()) {
    merge_entry(cumulative, entry);
    cumulative.account.clear();
    LedgerTotals totals = derive_totals(cumulative);
    totals = compute_settled_totals(totals, totals);
    if (blocks.empty() || blocks.back().get_start() != floor_to_block(minute)) {
      blocks.push_back({.first_minute = minute});
      indexes.emplace_back();
      numbers.clear();
      previous_minimum = std::exchange(minimum, totals);
    }
    minimum = compute_settled_totals(minimum, totals);
    MinuteBlock& block = blocks.back();
    block.last_minute = minute;
    block.has_correction = compute_settled_totals(previous_minimum, minimum) != previous_minimum;
    const bool has_fallen = compute_settled_totals(previous_totals, totals) != previous_totals;
    previous_totals = totals;
    indexes.back().push_back((2 * (minute - block.get_start()).count()) + (has_fallen ? 1 : 0));
    append_differences(cumulative, numbers, block.content);
  }
  for (auto index = indexes.begin(); MinuteBlock & block : blocks) {
    ByteVector header{kRecordFormatVersion};
    encode_value(*index++, header);
    block.content.insert(block.content.begin(), header.begin(), header.end());
    seal_block(history.get_key(), block.get_start(), block.content);
  }
  return blocks;
}

std::optional<std::vector<LedgerEntry>> decode_block(ConnectionKey key, Minute start, ByteView content,
                                                     std::optional<MinuteRange> summed_minutes) {
  if (content.size() <= kBlockChecksumSize + 1 || content.front() > kRecordFormatVersion) return std::nullopt;
  const ByteView covered = content.first(content.size() - kBlockChecksumSize);
  if (boost::endian::load_little_u32(&content[covered.size()]) != compute_block_checksum(key, start, covered))
    return std::nullopt;
  Decoder decoder(covered.subspan(1));
  const ByteView index = decoder.decode_value<ByteView>().value_or(ByteView{});
  if (index.empty() || index.size() > kBlockDuration.count()) return std::nullopt;
  unsigned selection = summed_minutes ? select_entries(index, start, *summed_minutes) : (1U << index.size()) - 1;
  std::vector<LedgerEntry> entries;
  entries.reserve(std::popcount(selection));
  EntryNumbers numbers;
  for (ByteVector bytes; selection != 0; selection /= 2) {
    if (!apply_differences(decoder, numbers)) return std::nullopt;
    if (selection % 2 == 0) continue;
    bytes.clear();
    for (codec_detail::Writer writer(bytes); const std::uint64_t number : numbers) writer.write_value(number);
    std::optional<LedgerEntry> entry = Decoder(bytes, content.front()).decode_value<LedgerEntry>();
    if (!entry || !(entry->gateway || entry->client) || entry->get_key() != key) return std::nullopt;
    entries.push_back(std::move(*entry));
  }
  return entries;
}

}  // namespace vuora
