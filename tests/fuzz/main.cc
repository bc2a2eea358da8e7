// VUORA_FUZZ_TARGET selects the target. Without it, the program lists the targets.

#include <cstdlib>
#include <iostream>
#include <map>

#include "core/base/error.h"
#include "targets.h"

namespace vuora {
namespace {

auto select_target() {
  const std::map<std::string_view, void (*)(ByteView)> targets{{"bad_desktop", fuzz_bad_desktop},
                                                               {"bad_client", fuzz_bad_client},
                                                               {"bad_gateway", fuzz_bad_gateway},
                                                               {"channels", fuzz_channels},
                                                               {"stream_records", fuzz_stream_records},
                                                               {"message_parts", fuzz_message_parts},
                                                               {"ingest_channel", fuzz_ingest_channel},
                                                               {"token", fuzz_token},
                                                               {"token_identity", fuzz_token_identity},
                                                               {"client_hello", fuzz_client_hello},
                                                               {"websocket", fuzz_websocket},
                                                               {"quic_packet", fuzz_quic_packet},
                                                               {"quic_frames", fuzz_quic_frames},
                                                               {"ledger_log", fuzz_ledger_log},
                                                               {"archive_record", fuzz_archive_record},
                                                               {"archive_block", fuzz_archive_block},
                                                               {"etcd_response", fuzz_etcd_response},
                                                               {"fleet_member", fuzz_fleet_member},
                                                               {"policy_holders", fuzz_policy_replica_ids},
                                                               {"clip", fuzz_clip},
                                                               {"media_messages", fuzz_media_messages},
                                                               {"trace", fuzz_trace},
                                                               {"scenario", fuzz_scenario},
                                                               {"run_table", fuzz_run_table},
                                                               {"gateway_config", fuzz_gateway_config},
                                                               {"admin_request", fuzz_admin_request},
                                                               {"peer_message", fuzz_peer_message},
                                                               {"state_file", fuzz_state_file},
                                                               {"counter_slots", fuzz_counter_slots},
                                                               {"retention_clock", fuzz_retention_clock},
                                                               {"policy_files", fuzz_policy_files},
                                                               {"policy_archive", fuzz_policy_archive},
                                                               {"settings", fuzz_settings}};
  if (const char* name = std::getenv("VUORA_FUZZ_TARGET")) return targets.at(name);
  for (const auto& [name, target] : targets) std::cout << name << '\n';
  std::cout.flush();
  std::_Exit(0);
}

}  // namespace
}  // namespace vuora

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const auto run_target = vuora::select_target();
  try {
    run_target({data, size});
  } catch (const vuora::InputError&) {
    // A refusal is a correct result.
  }
  return 0;
}
