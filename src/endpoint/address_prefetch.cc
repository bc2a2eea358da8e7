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
      const Timestamp now = get_monotonic_time();
      const ResolvedHost host = resolver_->poll_addresses(unresolved_hosts_[index_], now);
      if (host.is_pending && host.addresses.empty()) {
        host_deadline_ = std::min(host_deadline_, now + host_timeout_);
        if (now < host_deadline_) {
          resume_after(kPollInterval);
          return;
        }
        has_pending_host_ = true;
      }
      host_deadline_ = kNever;
      if (!host.addresses.empty()) unresolved_hosts_[index_].clear();
      ++index_;
    }
    index_ = 0;
    std::erase(unresolved_hosts_, "");
    host_timeout_ = kRetryHostTimeout;
    if (!unresolved_hosts_.empty())
      resume_after(std::exchange(has_pending_host_, false) ? kPollInterval : kRetryInterval);
  }

 private:
  /// Bounds the DNS load of a large fleet.
  static constexpr std::size_t kMaxHostCount = 64;
  static constexpr Duration kPollInterval = 20ms;
  static constexpr Duration kRetryInterval = 30s;
  /// How long each pass after the first waits for one name. It bounds the threads that a silent name server blocks.
  static constexpr Duration kRetryHostTimeout = 2s;

  void resume_after(Duration delay) {
    timer_.expires_after(delay);
    timer_.async_wait(bind_weakly(*this, [this](boost::system::error_code /*error*/) { resolve_hosts(); }));
  }

  std::shared_ptr<HostResolver> resolver_;
  boost::asio::steady_timer timer_;
  std::vector<std::string> unresolved_hosts_;
  std::size_t index_ = 0;
  Duration host_timeout_ = kPollInterval;
  Timestamp host_deadline_ = kNever;
  bool has_pending_host_ = false;  // In the current pass.
};

std::shared_ptr<AddressPrefetch> start_address_prefetch(boost::asio::io_context& context,
                                                        const ConnectionOptions& options,
                                                        std::span<const std::string> addresses) {
  auto prefetch = std::make_shared<AddressPrefetch>(context, options, addresses);
  prefetch->resolve_hosts();
  return prefetch;
}

}  // namespace vuora
