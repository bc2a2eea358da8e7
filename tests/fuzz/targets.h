#pragma once

// A target may throw InputError. Any other exception, sanitizer report, hang or excess of memory is a finding.

#include "core/base/bytes.h"

namespace vuora {

// Each of these runs a whole session, in which one party's authentic messages and datagrams are changed.
void fuzz_bad_desktop(ByteView input);
void fuzz_bad_client(ByteView input);
void fuzz_bad_gateway(ByteView input);

void fuzz_channels(ByteView input);
void fuzz_stream_records(ByteView input);
void fuzz_ingest_channel(ByteView input);
void fuzz_message_parts(ByteView input);
void fuzz_token(ByteView input);
void fuzz_token_identity(ByteView input);
void fuzz_client_hello(ByteView input);
void fuzz_websocket(ByteView input);
void fuzz_quic_packet(ByteView input);
void fuzz_quic_frames(ByteView input);
void fuzz_ledger_log(ByteView input);
void fuzz_archive_record(ByteView input);
void fuzz_archive_block(ByteView input);
void fuzz_etcd_response(ByteView input);
void fuzz_fleet_member(ByteView input);
void fuzz_policy_replica_ids(ByteView input);
void fuzz_clip(ByteView input);
void fuzz_media_messages(ByteView input);
void fuzz_trace(ByteView input);
void fuzz_scenario(ByteView input);
void fuzz_run_table(ByteView input);
void fuzz_gateway_config(ByteView input);
void fuzz_admin_request(ByteView input);
void fuzz_peer_message(ByteView input);
void fuzz_state_file(ByteView input);
void fuzz_counter_slots(ByteView input);
void fuzz_retention_clock(ByteView input);
void fuzz_policy_files(ByteView input);
void fuzz_policy_archive(ByteView input);

/// Key files, addresses and calendar times.
void fuzz_settings(ByteView input);

}  // namespace vuora
