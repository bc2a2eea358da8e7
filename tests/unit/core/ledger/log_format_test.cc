#include "core/ledger/log_format.h"

#include <gtest/gtest.h>

#include "core/ledger/memory_storage.h"
#include "core/ledger/test_records.h"

namespace vuora {
namespace {

class LogFormatTest : public testing::Test {
 protected:
  using ScanResult = std::pair<std::vector<LedgerEntry>, SegmentDamage>;

  LogFormatTest() {
    for (const std::int64_t sent_count : {10, 20, 30}) {
      append_frame(entries_.emplace_back(make_entry(make_closed_record(sent_count), RecordOrigin::final)), kFirstMinute,
                   bytes_);
    }
  }

  static ScanResult scan_bytes(ByteView bytes, SegmentId id = kFirstMinute, std::optional<SessionId> session_id = {}) {
    MemoryStorage storage;
    storage.append_file(SegmentFile{.id = id}.get_name(), bytes);
    storage.append_file("history-notes.txt", bytes);
    const std::vector<SegmentFile> segments = list_segments(storage);
    EXPECT_EQ(segments.size(), 1);
    ScanResult result;
    result.second = scan_segment(
        storage, segments.at(0), 0, [&](LedgerEntry& entry, std::size_t) { result.first.push_back(entry); },
        session_id);
    return result;
  }

  [[nodiscard]] std::ptrdiff_t get_frame_size() const { return std::ssize(bytes_) / std::ssize(entries_); }

  std::vector<LedgerEntry> entries_;
  ByteVector bytes_;
};

TEST_F(LogFormatTest, SessionFilterSkipsOnlyOtherSessions) {
  const SessionId session_id = entries_.front().get_identity().session_id;
  EXPECT_EQ(scan_bytes(bytes_, kFirstMinute, session_id), ScanResult(entries_, SegmentDamage::none));
  EXPECT_EQ(scan_bytes(bytes_, kFirstMinute, session_id + 1), ScanResult({}, SegmentDamage::none));
}

TEST_F(LogFormatTest, TruncationAtAnyOffsetKeepsTheCompleteFrames) {
  for (std::ptrdiff_t size = 0; size <= std::ssize(bytes_); ++size) {
    const ScanResult expected{{entries_.begin(), entries_.begin() + (size / get_frame_size())},
                              size % get_frame_size() == 0 ? SegmentDamage::none : SegmentDamage::torn};
    EXPECT_EQ(scan_bytes(ByteView(bytes_).first(size)), expected) << size;
  }
}

TEST_F(LogFormatTest, AnyFlippedBitIsDetectedAndLosesOnlyItsFrame) {
  for (std::ptrdiff_t bit_index = 0; bit_index < std::ssize(bytes_) * 8; ++bit_index) {
    ByteVector damaged_bytes = bytes_;
    damaged_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    std::vector<LedgerEntry> expected_entries = entries_;
    expected_entries.erase(expected_entries.begin() + (bit_index / 8 / get_frame_size()));
    const auto [entries, damage] = scan_bytes(damaged_bytes);
    ASSERT_EQ(entries, expected_entries) << bit_index;
    ASSERT_NE(damage, SegmentDamage::none) << bit_index;
  }
}

TEST_F(LogFormatTest, RejectsFramesOfAnotherSegment) {
  EXPECT_EQ(scan_bytes(bytes_, kFirstMinute + 1ns), ScanResult({}, SegmentDamage::corrupt));
}

TEST_F(LogFormatTest, EntryOfALaterReleaseIsAnErrorAndNotDamage) {
  GatewayRecord record = make_closed_record(40);
  record.activation_cause = MoveCause{kEnumSize<MoveCause>};
  append_frame(make_entry(record, RecordOrigin::final), kFirstMinute, bytes_);
  EXPECT_THROW(scan_bytes(bytes_), StorageError);
}

TEST_F(LogFormatTest, EntryFromAClockPastTheDecodersRangeGetsTheLatestValidTime) {
  LedgerEntry entry = entries_.front();
  entry.time = std::chrono::sys_days{std::chrono::year{2045} / 1 / 1};
  append_frame(entry, kFirstMinute, bytes_);
  entry.time = clamp_entry_time(entry.time);
  entries_.push_back(entry);
  EXPECT_EQ(scan_bytes(bytes_), ScanResult(entries_, SegmentDamage::none));
}

}  // namespace
}  // namespace vuora
