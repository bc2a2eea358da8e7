#include <fuzzer/FuzzedDataProvider.h>

#include "core/ledger/connection_history.h"
#include "core/ledger/log_format.h"
#include "core/ledger/memory_storage.h"
#include "core/protocol/client_hello.h"
#include "core/protocol/codec.h"
#include "core/protocol/dial_cipher.h"
#include "core/protocol/stream_record.h"
#include "endpoint/http_proxy.h"
#include "lab/records/table_part.h"
#include "lab/scenario/trace_reader.h"
#include "media/clip/access_unit_parser.h"
#include "media/cursor_shape.h"
#include "media/input_event.h"
#include "media/monitor_layout.h"
#include "platform/io/address.h"
#include "platform/io/key_file.h"
#include "platform/text/calendar_time.h"
#include "target_support.h"
#include "targets.h"

namespace vuora {

void fuzz_stream_records(ByteView input) {
  constexpr std::size_t kMaxBodySize = 200;
  FuzzedDataProvider provider(input.data(), input.size());
  const auto read_size = provider.ConsumeIntegralInRange<std::size_t>(1, 256);
  RecordWriter writer({});
  ByteVector stream;
  std::vector<ByteVector> messages;
  while (provider.remaining_bytes() > 0) {
    ByteVector bytes = provider.ConsumeBytes<std::uint8_t>(provider.ConsumeIntegral<std::uint8_t>());
    if (provider.ConsumeBool()) {
      messages.push_back(bytes);
      bytes.resize(RecordWriter::get_message_record_size(bytes.size()));
      writer.write_message(messages.back(), {}, bytes);
    }
    stream.insert(stream.end(), bytes.begin(), bytes.end());
  }

  BufferPool pool(0);
  RecordReader reader({}, kMaxBodySize, pool);
  std::size_t message_index = 0;
  for (std::size_t offset = 0; offset < stream.size(); offset += read_size) {
    ByteView bytes = ByteView(stream).subspan(offset, std::min(read_size, stream.size() - offset));
    while (const std::optional<StreamRecord> record = reader.read_record(bytes)) {
      const ByteView body = record->body.get_bytes();
      check_property(body.size() <= kMaxBodySize, "a record exceeds max_body_size");
      if (record->type != RecordType::message) continue;
      check_property(std::ranges::equal(body, messages.at(message_index++)), "a message differs from the one sealed");
    }
  }
}

void fuzz_token(ByteView input) {
  static_cast<void>(parse_token(view_as_text(input)));
  if (const std::optional<TokenClaims> claims = decode_claims(input)) {
    check_property(parse_token(format_token({*claims})).value().claims == *claims, "claims changed in a round trip");
  }
}

void fuzz_client_hello(ByteView input) {
  static_cast<void>(read_client_hello_claims(input));
  const ClientHello hello = parse_client_hello(input);
  static_cast<void>(hello.offers_protocol("vuora/3"));
  DialCipher cipher({}, DialCipher::read_nonce(hello.sealed_request));
  static_cast<void>(cipher.open_request(hello.sealed_request));
  static_cast<void>(cipher.open_refusal(input));
}

/// Frames the entries that start the input, as a peer's handover would, and appends the input itself as damage.
void fuzz_ledger_log(ByteView input) {
  SegmentFile segment;
  MemoryStorage storage;
  ByteVector& file = storage.get_files()[segment.get_name()];
  std::size_t written_count = 0;
  for (Decoder decoder(input); const auto entry = decoder.decode_value<LedgerEntry>(); ++written_count) {
    if (!entry->gateway && !entry->client) break;
    append_frame(*entry, segment.id, file);
  }
  file.insert(file.end(), input.begin(), input.end());
  segment.size = file.size();

  ConnectionHistory history;
  std::size_t read_count = 0;
  try {
    constexpr SessionId kSessionId = 1;
    std::size_t session_entry_count = 0;
    const auto count_session_entry = [&](const LedgerEntry& entry, std::size_t /*end_offset*/) {
      if (entry.get_identity().session_id == kSessionId) ++session_entry_count;
    };
    scan_segment(storage, segment, 0, [&](const LedgerEntry& entry, std::size_t end_offset) {
      history.add_entry(entry);
      count_session_entry(entry, end_offset);
      ++read_count;
    });
    const std::size_t expected_count = std::exchange(session_entry_count, 0);
    scan_segment(storage, segment, 0, count_session_entry, kSessionId);
    check_property(session_entry_count == expected_count, "a scan for one session skipped its entry");
  } catch (const StorageError&) {
    // The damage is an intact frame of another format version.
  }
  check_property(read_count >= written_count, "an intact entry was lost");
  if (read_count == 0) return;
  LedgerTotals sum;
  for (const MinuteTotals& minute : history.compute_minute_totals()) sum += minute.totals;
}

void fuzz_clip(ByteView input) {
  ByteVector storage;
  for (const VideoCodec codec : {VideoCodec::h264, VideoCodec::hevc}) {
    AccessUnitParser parser(codec);
    for (const ByteView access_unit : {input, input.subspan(input.size() / 2)}) {
      static_cast<void>(convert_to_keyframe(parser.parse_access_unit(access_unit), storage));
    }
  }
  for (const ClipFrame& frame : parse_frame_file(input)) static_cast<void>(convert_to_keyframe(frame, storage));
}

void fuzz_media_messages(ByteView input) {
  static_cast<void>(CursorImage::decode_shape(input));
  static_cast<void>(Decoder(input).decode_value<ViewerMessage>());
  ByteVector frame = MonitorLayout{}.encode_sei();
  frame.pop_back();
  frame.insert(frame.end(), input.begin(), input.end());
  for (const ByteView bytes : {input, ByteView(frame)}) {
    const std::optional<MonitorLayout> layout = MonitorLayout::decode_sei(bytes);
    check_property(!layout || MonitorLayout::decode_sei(layout->encode_sei()) == layout,
                   "a layout changed in a round trip");
  }
}

void fuzz_trace(ByteView input) {
  if (input.size() % 2 == 0) {
    static_cast<void>(read_frame_trace(write_input_file(input)));
  } else {
    static_cast<void>(compute_mean_capacity(read_capacity_trace(write_input_file(input))));
  }
}

void fuzz_scenario(ByteView input) {
  // Without separators and escapes, a scenario can name only files in its own directory.
  if (view_as_text(input).find_first_of("/\\") != std::string_view::npos) return;
  const std::filesystem::path path = write_input_file(input);
  write_text_file(path.parent_path() / "trace.csv", "timestamp_us,size_bytes,keyframe\n0,9000,1\n16667,500,0\n");
  static_cast<void>(load_scenario(path));
}

void fuzz_run_table(ByteView input) {
  constexpr TableLayout kLayout{.name = "table", .row_size = 24};
  static const TemporaryDirectory run_directory;
  const std::filesystem::path table_directory = run_directory.get_path() / kTablesDirectoryName / kLayout.name;
  std::filesystem::create_directories(table_directory);
  FuzzedDataProvider provider(input.data(), input.size());
  write_text_file(table_directory / "part.rows", provider.ConsumeRandomLengthString());
  write_text_file(table_directory / "part.ring", provider.ConsumeRemainingBytesAsString());
  read_parts(run_directory.get_path(), kLayout, std::nullopt, [&](ByteView rows) {
    check_property(rows.size() % kLayout.row_size == 0, "a batch ends with a partial row");
  });
}

void fuzz_settings(ByteView input) {
  if (input.empty()) return;
  const std::string text(view_as_text(input.subspan(1)));
  if (input[0] == 'a') static_cast<void>(parse_numeric_address(split_address(text)));
  if (input[0] == 'p') static_cast<void>(format_connect_request(parse_proxy_url(text).value_or(HttpProxy{}), {}));
  if (input[0] == 'r') static_cast<void>(parse_connect_response(text));
  if (input[0] == 'n') {
    for (const char* host : {"a.test", "192.0.2.1", "2001:db8::1"}) static_cast<void>(is_proxied({"b", text}, {host}));
  }
  if (input[0] == 't') static_cast<void>(format_wall_time(parse_wall_time(text, "--since")));
  if (input[0] == 'k') static_cast<void>(read_key_file(write_input_file(input.subspan(1))));
}

}  // namespace vuora
