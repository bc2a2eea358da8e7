#include "lab/relay/shard_steering.h"

#include <linux/filter.h>

#include "core/protocol/datagram_prefix.h"
#include "platform/io/socket_option.h"

namespace vuora {

void attach_shard_steering(int socket, const Scenario& scenario, std::uint32_t shard_count) {
  // The low 32 bits of the session id select a range of sessions, in which the link index is linear.
  std::vector<sock_filter> program{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kSessionIdOffset + 4)};
  std::uint32_t range_begin = 0;
  std::uint32_t range_end = 0;
  for (auto group = scenario.groups.begin(); group != scenario.groups.end(); ++group) {
    const auto sessions_per_link = static_cast<std::uint32_t>(group->link.sessions_per_link);
    range_end += group->session_count;
    const auto next_group = std::next(group);
    if (sessions_per_link == 1 && next_group != scenario.groups.end() && next_group->link.sessions_per_link == 1) {
      continue;
    }
    const auto first_link_index = static_cast<std::uint32_t>(scenario.sessions.at(range_begin).link_index);
    program.insert(program.end(), {
                                      BPF_JUMP(BPF_JMP | BPF_JGE, range_end, 5, 0),
                                      BPF_STMT(BPF_ALU | BPF_SUB, range_begin),
                                      BPF_STMT(BPF_ALU | BPF_DIV, sessions_per_link),
                                      BPF_STMT(BPF_ALU | BPF_ADD, first_link_index),
                                      BPF_STMT(BPF_ALU | BPF_MOD, shard_count),
                                      BPF_STMT(BPF_RET | BPF_A, 0),
                                  });
    range_begin = range_end;
  }
  program.push_back(BPF_STMT(BPF_RET, 0));
  set_socket_option(socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                    sock_fprog{static_cast<std::uint16_t>(program.size()), program.data()});
}

}  // namespace vuora
