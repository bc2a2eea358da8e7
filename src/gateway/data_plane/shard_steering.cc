#include "gateway/data_plane/shard_steering.h"

#include <linux/filter.h>

#include <vector>

#include "core/protocol/datagram_prefix.h"
#include "core/session/gateway/shard_hash.h"
#include "platform/io/socket_option.h"

namespace vuora {

void attach_steering_program(int socket, std::size_t shard_count) {
  std::vector<sock_filter> program;
  const auto add_instruction = [&](std::uint16_t code, std::uint32_t operand = 0) {
    program.push_back(BPF_STMT(code, operand));
  };
  const auto add_xor_shift = [&] {
    add_instruction(BPF_MISC | BPF_TAX);
    add_instruction(BPF_ALU | BPF_RSH, kShardHashShift);
    add_instruction(BPF_ALU | BPF_XOR | BPF_X);
  };
  // Leaves mix_shard_hash of the accumulator in X, and the low word of the session id in the accumulator.
  const auto add_mix = [&] {
    add_xor_shift();
    for (const std::uint32_t multiplier : kShardHashMultipliers) {
      add_instruction(BPF_ALU | BPF_MUL, multiplier);
      add_xor_shift();
    }
    add_instruction(BPF_MISC | BPF_TAX);
    add_instruction(BPF_ABS, kSessionIdOffset + 4);
  };
  add_instruction(BPF_ABS, kSessionIdOffset);  // BPF_LD and BPF_W are 0.
  add_mix();
  add_instruction(BPF_ALU | BPF_RSH, kUnhashedIdBitCount);
  add_instruction(BPF_ALU | BPF_XOR | BPF_X);
  add_mix();
  add_instruction(BPF_ALU | BPF_AND, (1U << kUnhashedIdBitCount) - 1);
  add_instruction(BPF_ALU | BPF_ADD | BPF_X);
  add_instruction(BPF_ALU | BPF_MOD, static_cast<std::uint32_t>(shard_count));
  add_instruction(BPF_RET | BPF_A);
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                    sock_fprog{.len = static_cast<std::uint16_t>(program.size()), .filter = program.data()});
}

}  // namespace vuora
