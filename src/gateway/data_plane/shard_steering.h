#pragma once

#include <cstddef>

namespace vuora {

/// Makes the kernel deliver each datagram of the SO_REUSEPORT group of `socket` to the socket whose position in that
/// group is compute_shard_index of the datagram's session id.
void attach_steering_program(int socket, std::size_t shard_count);

}  // namespace vuora
