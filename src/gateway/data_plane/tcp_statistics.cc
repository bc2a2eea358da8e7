#include "gateway/data_plane/tcp_statistics.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace vuora {

SegmentCounts read_tcp_segment_counts(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return {.sent_count = info.tcpi_data_segs_out,
          .lost_count = info.tcpi_total_retrans - info.tcpi_dsack_dups,
          .received_count = info.tcpi_data_segs_in,
          .out_of_order_count = info.tcpi_rcv_ooopack};
}

}  // namespace vuora
