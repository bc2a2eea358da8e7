#pragma once

#include "endpoint/dial.h"

namespace vuora {

class AddressPrefetch;

/// Fills the resolver's cache with the hosts of the first of `addresses`, one at a time, until each has an address.
/// It skips those that the proxy resolves. Releasing the result cancels it.
[[nodiscard]] std::shared_ptr<AddressPrefetch> start_address_prefetch(boost::asio::io_context& context,
                                                                      const ConnectionOptions& options,
                                                                      std::span<const std::string> addresses);

}  // namespace vuora
