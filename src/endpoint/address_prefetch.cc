#include "endpoint/address_prefetch.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "core/base/error.h"
#include "endpoint/weak_handler.h"
#include "platform/io/clock.h"

namespace vuora {

class AddressPrefetch : public std::enable_shared_from_this<AddressPrefetch> {
 public:
  AddressPrefetch(boost::asio::io_context& context, const ConnectionOptions& options,
                  std::span<const std::string> addresses)
      : resolver_(options.resolver), timer_(context) {
    for (const std::string& text : addresses.first(std::min(addresses.size(), kMaxHostCount))) {
      try {
        const HostAndPort address = split_address(options.apply_override(text));
        if (!is_proxied(options.proxy, address)) unresolved_hosts_.push_back(address.host);
      } catch (const InputError&) {
        continue;  // A dial reports the malformed address.
      }
    }
  }

  void resolve_hosts() {
    while (index_ < unresolved_hosts_.size()) {
      const ResolvedHost host = resolver_->poll_addresses(unresolved_hosts_[index_], get_monotonic_time());
      if (host.is_pending) {
        resume_after(kPollInterval);
        return;
      }
      if (!host.addresses.empty()) unresolved_hosts_[index_].clear();
      ++index_;
    }
    index_ = 0;
    std::erase(unresolved_hosts_, "");
    if (!unresolved_hosts_.empty()) resume_after(kRetryInterval);
  }

 private:
  /// Bounds the DNS load of a large fleet.
  static constexpr std::size_t kMaxHostCount = 64;
  static constexpr Duration kPollInterval = 20ms;
  static constexpr Duration kRetryInterval = 30s;

  void resume_after(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait(bind_weakly(*this, [this](boost::system::error_code /*error*/) { resolve_hosts(); }));
  }

  std::shared_ptr<HostResolver> resolver_;
  boost::asio::steady_timer timer_;
  std::vector<std::string> unresolved_hosts_;
  std::size_t index_ = 0;
};

std::shared_ptr<AddressPrefetch> start_address_prefetch(boost::asio::io_context& context,
                                                        const ConnectionOptions& options,
                                                        std::span<const std::string> addresses) {
  auto prefetch = std::make_shared<AddressPrefetch>(context, options, addresses);
  prefetch->resolve_hosts();
  return prefetch;
}

}  // namespace vuora
