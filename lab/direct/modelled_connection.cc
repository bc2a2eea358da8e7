#include "lab/direct/modelled_connection.h"

#include <boost/endian/conversion.hpp>

#include "lab/direct/direct_network.h"
#include "lab/direct/modelled_endpoint.h"
#include "platform/io/address.h"
#include "platform/io/clock.h"

namespace vuora {
namespace {

/// Stands for either side's flight of the TLS handshake.
constexpr std::array<std::uint8_t, 400> kHandshakeFlight{};
/// The content byte, then the size of the record's first part, which a payload may follow.
constexpr std::size_t kRecordPrefixSize = 5;

}  // namespace

ModelledConnection::ModelledConnection(DirectNetwork& network, ModelledEndpoint& owner, ConnectionHandle handle,
                                       PacketHeader header, Token token, DialRequest request)
    : network_(network), owner_(owner), handle_(handle), header_(header), token_(std::move(token)), request_(request) {
  header_.flow_id = network.add_connection(*this);
  network_.send_packet(build_header(PacketKind::stream_open, Direction::to_gateway), {});
}

ModelledConnection::~ModelledConnection() { network_.remove_connection(header_.flow_id); }

void ModelledConnection::send_stream_message(ByteView message, ByteView payload) {
  if (!dial_error_ && !is_closed_) send_record(Direction::to_gateway, Content::message, message, payload);
}

void ModelledConnection::send_datagram(ByteView datagram, bool is_tunnelled) {
  if (dial_error_ || is_closed_) return;
  if (!is_tunnelled) {
    PacketHeader header = build_header(PacketKind::datagrams, Direction::to_gateway);
    header.segment_size = static_cast<std::uint32_t>(datagram.size());
    network_.send_packet(header, datagram);
  } else if (held_records_.empty()) {
    send_record(Direction::to_gateway, Content::datagram, datagram);
  }
}

void ModelledConnection::close_connection() {
  if (std::exchange(is_closed_, true) || !held_records_.empty()) return;
  network_.send_packet(build_header(PacketKind::stream_close, Direction::to_gateway), {});
}

void ModelledConnection::handle_opening(const ChannelSecrets& datagram_secrets) {
  datagram_secrets_ = datagram_secrets;
  send_record(Direction::from_gateway, Content::handshake, kHandshakeFlight);
}

void ModelledConnection::handle_failure(const Failure& failure) {
  failure_ = failure;
  network_.send_packet(build_header(PacketKind::stream_close, Direction::from_gateway), {});
}

void ModelledConnection::handle_stream_message(ByteView message) {
  send_record(Direction::from_gateway, Content::message, message);
}

void ModelledConnection::handle_tunnelled_datagram(ByteView datagram, Timestamp now) {
  network_.record_tunnel_read(header_, datagram.size(), now);
  tunnelled_datagrams_.emplace_back(datagram.size(), now);
  send_record(Direction::from_gateway, Content::datagram, datagram);
}

void ModelledConnection::handle_ingest_datagram(ByteView datagram) {
  PacketHeader header = build_header(PacketKind::datagrams, Direction::from_gateway);
  header.segment_size = static_cast<std::uint32_t>(datagram.size());
  network_.send_packet(header, datagram);
}

void ModelledConnection::deliver_packet(const PacketHeader& header, MutableByteView bytes, Timestamp due_time) {
  ModelledEndpoint& owner = owner_;
  if (header.direction == Direction::to_gateway) {
    deliver_to_gateway(header.kind, bytes);
  } else if (header.kind == PacketKind::datagrams) {
    const Timestamp now = get_monotonic_time();
    const std::size_t segment_size = header.segment_size;
    for (std::size_t index = 0; index < count_segments(bytes.size(), segment_size); ++index) {
      deliver_datagram(get_segment(bytes, segment_size, index), /*is_tunnelled=*/false, due_time, now);
    }
  } else {
    deliver_to_endpoint(header.kind, bytes, due_time);
  }
  owner.update_timer();
}

void ModelledConnection::abandon_tunnelled_datagrams() {
  for (const auto& [size, time] : std::exchange(tunnelled_datagrams_, {})) {
    network_.get_model().record_drop(header_, size, RelayDropCause::client_absent, time);
  }
}

PacketHeader ModelledConnection::build_header(PacketKind kind, Direction direction) const {
  PacketHeader header = header_;
  header.kind = kind;
  header.direction = direction;
  return header;
}

void ModelledConnection::send_record(Direction direction, Content content, ByteView bytes, ByteView payload) {
  ByteVector record(kRecordPrefixSize + bytes.size() + payload.size());
  record.front() = static_cast<std::uint8_t>(content);
  boost::endian::store_big_u32(&record[1], static_cast<std::uint32_t>(bytes.size()));
  std::ranges::copy(payload, std::ranges::copy(bytes, record.begin() + kRecordPrefixSize).out);
  const PacketHeader header = build_header(PacketKind::stream_data, direction);
  if (direction == Direction::to_gateway && (!held_records_.empty() || network_.get_model().is_stream_full(header))) {
    held_size_ += held_records_.emplace_back(std::move(record)).size();
  } else {
    network_.send_packet(header, record);
  }
}

void ModelledConnection::send_held_records() {
  if (held_records_.empty()) return;
  const PacketHeader header = build_header(PacketKind::stream_data, Direction::to_gateway);
  auto record = held_records_.begin();
  for (; record != held_records_.end() && !network_.get_model().is_stream_full(header); ++record) {
    held_size_ -= record->size();
    network_.send_packet(header, *record);
  }
  held_records_.erase(held_records_.begin(), record);
  if (is_closed_ && held_records_.empty())
    network_.send_packet(build_header(PacketKind::stream_close, Direction::to_gateway), {});
}

void ModelledConnection::deliver_to_gateway(PacketKind kind, ByteView bytes) {
  EndpointIo& sockets = owner_.get_sockets();
  if (kind == PacketKind::datagrams) {
    sockets.send_datagram(handle_, bytes, /*is_tunnelled=*/false);
    return;
  }
  if (kind == PacketKind::stream_open) {
    network_.send_packet(build_header(PacketKind::stream_open, Direction::from_gateway), {});
    return;
  }
  if (kind == PacketKind::stream_close) {
    sockets.close_connection(handle_);
    abandon_tunnelled_datagrams();
    owner_.remove_connection(handle_);
    return;
  }
  const ByteView body = bytes.subspan(kRecordPrefixSize);
  const std::size_t first_size = boost::endian::load_big_u32(&bytes[1]);
  switch (static_cast<Content>(bytes.front())) {
    case Content::handshake:
      sockets.open_connection(handle_, format_address(network_.get_config().routes[header_.gateway].address), token_,
                              request_);
      break;
    case Content::message:
      sockets.send_stream_message(handle_, body.first(first_size), body.subspan(first_size));
      break;
    case Content::datagram:
      network_.record_tunnel_send(header_, get_monotonic_time());
      sockets.send_datagram(handle_, body, /*is_tunnelled=*/true);
      break;
  }
  send_held_records();
}

void ModelledConnection::deliver_to_endpoint(PacketKind kind, MutableByteView bytes, Timestamp due_time) {
  if (is_closed_) return;
  Endpoint& endpoint = owner_.get_endpoint();
  const Timestamp now = get_monotonic_time();
  if (kind == PacketKind::stream_open) {
    dial_error_ = ConnectionError::handshake_timeout;
    send_record(Direction::to_gateway, Content::handshake, kHandshakeFlight);
    return;
  }
  if (kind == PacketKind::stream_close) {
    if (const auto* refusal = std::get_if<DialRefusal>(&failure_)) {
      endpoint.handle_connection_refused(handle_, *refusal, now);
    } else {
      endpoint.handle_connection_failed(handle_, std::get<ConnectionError>(failure_), now);
    }
    return;
  }
  const MutableByteView body = bytes.subspan(kRecordPrefixSize);
  switch (static_cast<Content>(bytes.front())) {
    case Content::handshake:
      dial_error_.reset();
      endpoint.handle_connection_opened(handle_, datagram_secrets_, now);
      break;
    case Content::message:
      endpoint.handle_stream_message(handle_, body, now);
      break;
    case Content::datagram:
      tunnelled_datagrams_.erase(tunnelled_datagrams_.begin());
      deliver_datagram(body, /*is_tunnelled=*/true, due_time, now);
      break;
  }
}

void ModelledConnection::deliver_datagram(MutableByteView datagram, bool is_tunnelled, Timestamp due_time,
                                          Timestamp now) {
  if (is_closed_ || owner_.get_endpoint().is_closed()) {
    network_.get_model().record_drop(header_, datagram.size(), RelayDropCause::client_absent, due_time);
    return;
  }
  const Route route{network_.get_config().routes[header_.gateway].address, is_tunnelled};
  owner_.get_endpoint().handle_datagram(handle_, {.bytes = datagram, .route = route, .arrival_time = due_time}, now);
}

}  // namespace vuora
