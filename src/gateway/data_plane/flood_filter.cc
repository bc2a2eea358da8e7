#include "gateway/data_plane/flood_filter.h"

#include <linux/filter.h>
#include <spdlog/spdlog.h>

#include "core/protocol/datagram_prefix.h"
#include "platform/io/random.h"
#include "platform/io/socket_option.h"

namespace vuora {
namespace {

/// In rejected and dropped datagrams a second.
constexpr double kMinFloodRate = 5'000;
/// In datagrams a second. A session accepts no more than this from its client.
constexpr double kMaxSourceRate = 20'000;
/// One in this many other datagrams passes, so a client whose NAT has changed its address becomes known again.
constexpr std::uint32_t kFloodSamplingFactor = 64;
constexpr Duration kFloodSourceRetention = 10s;

constexpr sock_filter create_instruction(int code, std::uint32_t operand = 0, std::size_t true_offset = 0,
                                         std::size_t false_offset = 0) {
  return {static_cast<std::uint16_t>(code), static_cast<std::uint8_t>(true_offset),
          static_cast<std::uint8_t>(false_offset), operand};
}

/// The program starts with FloodFilter::compute_source_hash. A load beyond a short datagram's end drops it.
std::vector<sock_filter> create_flood_program(std::uint32_t multiplier, std::span<const std::uint32_t> hashes) {
  constexpr auto kIpHeaderOffset = static_cast<std::uint32_t>(SKF_NET_OFF);
  constexpr std::uint32_t kUdpHeaderLength = 8;
  constexpr int kLoadWord = BPF_LD | BPF_W | BPF_ABS;
  constexpr int kJumpIfEqual = BPF_JMP | BPF_JEQ;
  constexpr sock_filter kPassDatagram = create_instruction(BPF_RET, UINT32_MAX);
  std::vector<sock_filter> program{
      create_instruction(BPF_LDX | BPF_IMM, 0), create_instruction(BPF_LD | BPF_B | BPF_ABS, kIpHeaderOffset),
      create_instruction(BPF_ALU | BPF_RSH, 4), create_instruction(kJumpIfEqual, 4, 4),  // IPv4 skips the first word.
  };
  // The second word is the IPv4 source address, or the rest of the IPv6 /64.
  for (const std::size_t offset :
       std::array<std::size_t, 4>{kIpHeaderOffset + 8, kIpHeaderOffset + 12, kUdpHeaderLength + kSessionIdOffset,
                                  kUdpHeaderLength + kSessionIdOffset + 4}) {
    program.insert(program.end(),
                   {create_instruction(kLoadWord, offset), create_instruction(BPF_ALU | BPF_XOR | BPF_X),
                    create_instruction(BPF_ALU | BPF_MUL, multiplier), create_instruction(BPF_MISC | BPF_TAX)});
  }
  program.push_back(create_instruction(BPF_ALU | BPF_RSH, 1));
  while (!hashes.empty()) {
    const std::size_t count = std::min<std::size_t>(hashes.size(), UINT8_MAX);  // The longest jump.
    for (std::size_t index = 0; index < count; ++index)
      program.push_back(create_instruction(kJumpIfEqual, hashes[index], count - index - 1, index + 1 == count ? 1 : 0));
    program.push_back(kPassDatagram);
    hashes = hashes.subspan(count);
  }
  program.insert(program.end(),
                 {create_instruction(kLoadWord, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
                  create_instruction(BPF_ALU | BPF_MOD, kFloodSamplingFactor),
                  create_instruction(kJumpIfEqual, 0, 0, 1), kPassDatagram, create_instruction(BPF_RET)});
  return program;
}

}  // namespace

FloodFilter::FloodFilter(int socket, Timestamp now)
    : socket_(socket), hash_multiplier_(generate_random<std::uint32_t>() | 1), update_time_(now) {}

std::uint32_t FloodFilter::compute_source_hash(const SocketAddress& address, SessionId session_id) const {
  std::uint32_t hash = 0;
  const auto add_word = [&](std::uint32_t word) { hash = (hash ^ word) * hash_multiplier_; };
  add_word(boost::endian::load_big_u32(address.ip.data()));
  if (address.ip_version == IpVersion::v6) add_word(boost::endian::load_big_u32(&address.ip[4]));
  add_word(session_id >> 32);
  add_word(session_id & UINT32_MAX);
  return hash >> 1;  // The kernel needs two instructions for a comparison with a larger constant.
}

void FloodFilter::add_client(const SocketAddress& address, SessionId session_id) {
  sources_[compute_source_hash(address, session_id)].validation_time = update_time_;
}

void FloodFilter::record_datagram(const ReceivedSegments& datagram, bool is_authentic) {
  const std::optional<SessionId> session_id = read_session_id(datagram.bytes);
  if (!session_id) return;
  if (is_authentic) add_client(datagram.source, *session_id);
  const auto source = sources_.find(compute_source_hash(datagram.source, *session_id));
  if (source != sources_.end()) ++source->second.datagram_count;
}

std::vector<std::uint32_t> FloodFilter::update_sources(Duration elapsed_time) {
  std::erase_if(sources_, [this](const auto& item) {
    return !is_active_ || update_time_ - item.second.validation_time > kFloodSourceRetention;
  });
  std::vector<std::uint32_t> hashes;
  for (auto& [hash, source] : sources_) {
    const double rate = static_cast<double>(std::exchange(source.datagram_count, 0)) / to_seconds(elapsed_time);
    source.is_flooding = source.is_flooding ? rate * kFloodSamplingFactor > kMaxSourceRate / 2 : rate > kMaxSourceRate;
    if (!source.is_flooding) hashes.push_back(hash);
  }
  return hashes;
}

void FloodFilter::update_filter(std::uint64_t rejected_count, Timestamp now) {
  const Duration elapsed_time = now - std::exchange(update_time_, now);
  const std::uint64_t new_rejected_count = rejected_count - std::exchange(rejected_count_, rejected_count);
  const std::uint32_t drop_count = get_socket_drop_count(socket_);  // It includes the filter's drops.
  const std::uint32_t new_drop_count = drop_count - std::exchange(drop_count_, drop_count);
  const auto is_flood = [&](std::uint64_t count) {
    return static_cast<double>(count) > kMinFloodRate * to_seconds(elapsed_time);
  };
  const bool was_active = is_active_;
  is_active_ =
      was_active ? is_flood(new_rejected_count + new_drop_count) : new_drop_count > 0 && is_flood(new_rejected_count);
  // The first interval finds the clients whose datagrams come from another address than their stream.
  if (!was_active) return;
  std::vector<std::uint32_t> hashes = update_sources(elapsed_time);
  if (is_active_ && hashes == attached_hashes_) return;
  // A replacement would count both programs toward net.core.optmem_max.
  if (std::exchange(attached_hashes_, std::nullopt)) set_socket_option(socket_, SOL_SOCKET, SO_DETACH_FILTER, 0);
  if (!is_active_) return;
  std::vector<sock_filter> program = create_flood_program(hash_multiplier_, hashes);
  try {
    set_socket_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER,
                      sock_fprog{static_cast<std::uint16_t>(program.size()), program.data()});
    attached_hashes_ = std::move(hashes);
  } catch (const std::system_error& error) {
    if (std::exchange(has_reported_failure_, true)) return;
    spdlog::warn("cannot filter a UDP flood for {} clients of one worker; check net.core.optmem_max: {}", hashes.size(),
                 error.what());
  }
}

}  // namespace vuora
