#include "core/session/endpoint/desktop_session.h"

#include <cmath>
#include "core/base/token_bucket.h"

#include "core/congestion/congestion_controller.h"
#include "core/session/endpoint/frame_sender.h"
#include "core/session/endpoint/input_receiver.h"
#include "core/session/endpoint/placement.h"
#include "core/session/endpoint/session_base.h"
#include "core/session/endpoint/stall_grant_timer.h"

namespace vuora {
namespace {

// How long a session looks for an available gateway after an `overload` request.
constexpr Duration kOverloadSearchTimeout = 2s;
// The client's copy of the capacity estimate is renewed when it errs by this fraction, at most once per interval.
constexpr double kPathCopyThreshold = 0.05;
constexpr Duration kMinPathCopyInterval = 500ms;
// A gateway renews its pacing limit with at least this much lifetime left, so the copy's capacity is proven that long.
constexpr Duration kCopiedLimitLifetime = 650ms;
// How long a restarted desktop waits for that copy before it activates a gateway without it.
constexpr Duration kPathWaitTimeout = 500ms;
// A primary that closes later than this after losing its client did not cause that loss.
constexpr Duration kMaxStopDelay = 20ms;
// How long a closing desktop looks for a client that it reaches nowhere. It finds a running one within promise 5's 2 s.
constexpr Duration kClientSearchTimeout = 3s;

/// Returns the loss reason of the frames that were in transit when the session moved for `cause`.
LossReason get_interruption_reason(MoveCause cause) {
  switch (cause) {
    case MoveCause::session_start:
      return LossReason::no_gateway;
    case MoveCause::drain:
    case MoveCause::overload:
      return LossReason::session_moved;
    case MoveCause::client_disconnected:
      return LossReason::connection_lost;
    case MoveCause::client_changed:
      return LossReason::client_restarted;
    case MoveCause::desktop_restarted:
      return LossReason::desktop_restarted;
    default:
      return LossReason::gateway_failed;
  }
}

// Admits 3,000 messages a second, each charged as one byte. An application's flood then stays under the gateway's limit
// of stream records, past which its frames and heartbeats would wait too.
TokenBucket create_message_limit() { return {{3'000}, 200ms, Timestamp::min() + 1s}; }

class DesktopStateMachine final : public SessionBase<DesktopSession, DesktopLink> {
 public:
  DesktopStateMachine(const EndpointConfig& config, EncoderCapabilities encoder, EndpointIo& io,
                      DesktopObserver& observer, Timestamp now)
      : SessionBase(config, io, observer, now),
        creation_time_(now),
        observer_(observer),
        encoder_(encoder),
        frames_(config.next_frame_index.value_or(0), observer),
        input_(static_cast<InputStreamId>(get_instance_id()), observer),
        placement_(links_, get_instance_id()),
        move_cause_(frames_.get_next_index() > 0 ? MoveCause::desktop_restarted : MoveCause::session_start) {}

  FrameIndex submit_frame(const EncodedFrame& frame, Timestamp now) override {
    return frames_.submit_frame(frame, now);
  }
  [[nodiscard]] FrameIndex get_next_frame_index() const override { return frames_.get_next_index(); }

  void send_cursor(ByteView payload, Timestamp now) override {
    check_message_size(payload);
    cursor_.assign(payload.begin(), payload.end());
    ++cursor_count_;
    send_newest_cursor(now);
  }

  [[nodiscard]] SessionStatistics get_statistics() const override {
    SessionStatistics statistics = add_link_statistics(frames_.get_statistics());
    statistics.rate_target = rate_target_;
    return statistics;
  }

  /// A desktop has no datagram socket.
  void handle_datagram(LinkId /*link_id*/, const DatagramArrival& /*arrival*/, Timestamp /*now*/) override {}

 private:
  struct ClientInstance {
    std::uint64_t id = 0;
    Timestamp start_time;
    bool has_ended = false;
  };

  struct PendingMove {
    MoveCause cause = MoveCause::drain;
    Timestamp expiry_time;
  };

  void handle_role_message(DesktopLink& link, const GatewayToDesktop& message, Timestamp now) override {
    std::visit(
        Overloaded{[&](const SessionUpdate& update) { handle_update(link, update, now); },
                   [&](const FinalCheckpoint& checkpoint) { handle_final_checkpoint(link, checkpoint.record, now); },
                   [&](const PeerMessage& peer_message) { handle_peer_message(link, peer_message, now); },
                   [&](const LossNotice& notice) { frames_.record_loss(notice, now); },
                   [&](const KeyframeGrant& grant) { handle_keyframe_grant(link, grant, now); },
                   [&](const MoveRequest& request) { handle_move_request(link, request, now); },
                   [](const auto& /*common_message*/) {}},
        message);
  }

  void handle_update(DesktopLink& link, const SessionUpdate& update, Timestamp now) {
    if (update.echoed_desktop_time) {
      handle_echo(link, {*update.echoed_desktop_time, update.gateway_time, update.gateway_time, now}, now);
    }
    if (const auto last_checkpoint = link.handle_update(update)) handovers_.add_record(*last_checkpoint);
    if (update.client) handovers_.save_open_record(update.client->checkpoint);
    if (!update.client || !link.is_established() || !link.get_echoes().has_echoed()) return;
    // Until an echo is prompt, a delayed update looks current, and a dead client in it looks younger than its
    // successor.
    const bool is_known_client = client_ && client_->id == update.client->instance_id;
    if (!is_known_client && link.get_clock().get_min_round_trip() > kFrameDeadline) {
      hand_over_checkpoint(link);
      link.get_attachment().reset();
      return;
    }

    // The update may have waited in a socket buffer, so its durations count from when the gateway wrote it.
    const Timestamp update_time = now - (link.get_clock().get_earliest_gateway_time(now) - update.gateway_time);
    identify_client(link, {update.client->instance_id, update_time - update.client->instance_age}, now);
    if (epoch_ == 0 && update.client->highest_epoch > 0) {
      move_cause_ = MoveCause::desktop_restarted;
      if (!path_wait_deadline_) path_wait_deadline_ = now + kPathWaitTimeout;
    }
    highest_client_epoch_ = std::max(highest_client_epoch_, update.client->highest_epoch);
    if (&link == primary_ && update.answered_epoch == epoch_) {
      handle_primary_update(*update.client, update.rate_target, update_time, now);
      stall_grants_.record_update(update.stall_budget, now);
    }
  }

  void handle_primary_update(const AttachedClient& client, PayloadRate rate_target, Timestamp update_time,
                             Timestamp now) {
    if (client.checkpoint.identity.connection_id != active_connection_id_) return;
    if (client.checkpoint.identity.epoch != epoch_) {
      end_epoch(move_cause_, now);  // The gateway refused the activation.
      return;
    }
    report_state(SessionState::active, get_enum_name(move_cause_), now);
    if (client.path.capacity > WireRate{}) update_path(client.path, now);
    pacing_limit_ = client.path.pacing_limit;
    pacing_limit_.expiry_time -= primary_->get_clock().get_earliest_gateway_time(now) - now;
    if (client.next_frame_index) frames_.acknowledge_outcomes(*client.next_frame_index);
    if (primary_->reaches_peer()) input_.record_contact(update_time - client.silence, now);
    if (rate_target > PayloadRate{} && std::exchange(rate_target_, rate_target) != rate_target) {
      observer_.handle_rate_target(rate_target, now);
    }
  }

  /// The client keeps a copy of the estimate, which survives a restart of the desktop.
  void update_path(const PathEstimate& path, Timestamp now) {
    path_ = path;
    const bool is_copy_current = std::abs((copied_capacity_ / path.capacity) - 1) < kPathCopyThreshold &&
                                 is_startup_limit(path.pacing_limit) == is_copy_from_startup_;
    if (now < path_copy_time_ || is_copy_current) return;
    is_copy_from_startup_ = is_startup_limit(path.pacing_limit);
    copied_capacity_ = path.capacity;
    path_copy_time_ = now + kMinPathCopyInterval;
    primary_->send_peer_message(PeerChannel::reliable, path);
  }

  /// Keeps the youngest client instance, and detaches every other one.
  void identify_client(DesktopLink& link, const ClientInstance& instance, Timestamp now) {
    if (!client_) client_ = instance;
    if (instance.id == client_->id) {
      client_->start_time = std::min(client_->start_time, instance.start_time);
    } else if (instance.start_time < client_->start_time) {
      link.detach_client(instance.id);
    } else {
      for (DesktopLink& other : links_) other.detach_client(client_->id);
      client_ = instance;
      // The new client may be on the same link or on another, so it starts at the lower of the two rates.
      path_ = {.capacity = path_.capacity < kInitialCapacity ? path_.capacity : WireRate{}};
      copied_capacity_ = {};
      frames_.reset_client_position();
      input_.reset_stream(now);
      if (epoch_ > 0) end_epoch(MoveCause::client_changed, now);
    }
  }

  void handle_final_checkpoint(DesktopLink& link, const GatewayRecord& record, Timestamp now) {
    handovers_.add_record(record);
    if (link.has_connection(record.identity.connection_id)) link.get_attachment().reset();
    if (&link == primary_ && link.is_established() && record.identity.connection_id == active_connection_id_) {
      end_epoch(MoveCause::client_disconnected, now);
      disconnect_time_ = now;
    }
  }

  void handle_peer_message(const DesktopLink& link, const PeerMessage& peer_message, Timestamp now) {
    const auto message = Decoder(peer_message.payload).decode_value<ClientToDesktop>();
    if (!message || !link.is_established()) return;
    std::visit(Overloaded{[&](const AudioMessage& audio) { handle_audio(link, audio, now); },
                          [&](const InputBatch& batch) { input_.handle_batch(batch, now); },
                          [&](const FailureReport& report) { handle_failure_report(report, now); },
                          [&](const ClientEnd& end) {
                            if (client_ && client_->id == end.instance_id) client_->has_ended = true;
                          }},
               *message);
  }

  void handle_failure_report(const FailureReport& report, Timestamp now) {
    for (DesktopLink& link : links_) link.handle_failure_report(report, now);
    // Only the client that had the connection can report it, so no restarted client is about to return there.
    if (primary_ == nullptr && std::ranges::count(report.connection_ids, active_connection_id_) > 0 && epoch_ > 0) {
      placement_.cancel_wait(now);
    }
    if (epoch_ == 0) {
      path_ = report.path;
      pacing_limit_ = {std::min(path_.capacity, path_.pacing_limit.rate), now - report.path_age + kCopiedLimitLifetime};
      if (is_startup_limit(path_.pacing_limit)) pacing_limit_ = {};  // Nothing had proved the capacity yet.
    }
    path_wait_deadline_ = now;
  }

  void handle_keyframe_grant(const DesktopLink& link, const KeyframeGrant& grant, Timestamp now) {
    if (&link != primary_ || is_closing()) return;
    frames_.handle_keyframe_grant();
    placement_.handle_keyframe_grant(now);
    observer_.handle_keyframe_grant(grant, now);
  }

  void handle_move_request(const DesktopLink& link, const MoveRequest& request, Timestamp now) {
    if (&link != primary_) return;
    pending_move_ = {request.cause, request.cause == MoveCause::overload ? now + kOverloadSearchTimeout : kNever};
  }

  void send_heartbeat(DesktopLink& link, Timestamp now) override { link.send_heartbeat(now); }

  void send_audio_message(const AudioMessage& message, Timestamp now) override {
    if (audio_limit_.get_ready_time() > now) return;
    audio_limit_.charge_bytes({1}, now);
    primary_->send_peer_message(PeerChannel::audio, message);
  }

  void retire_link(DesktopLink& link, Timestamp now) override {
    hand_over_checkpoint(link);
    // A gateway that stops closes the client's connection just before the desktop's.
    const bool was_primary = move_cause_ == MoveCause::client_disconnected && now < disconnect_time_ + kMaxStopDelay &&
                             link.get_gateway_id() == links_.get_ranking().get_preferred_gateway();
    if (&link != primary_ && !was_primary) return;
    end_epoch(link.has_gateway_stopped() ? MoveCause::drain : MoveCause::connection_closed, now);
  }

  void back_up_records(DesktopLink& link, Timestamp /*now*/) override {
    if (link.poll_overdue_echo()) hand_over_checkpoint(link);
  }

  void hand_over_checkpoint(DesktopLink& link) {
    std::optional<DesktopLink::Attachment>& attachment = link.get_attachment();
    if (!attachment) return;
    const GatewayRecord& record = attachment->client.checkpoint;
    if (std::exchange(attachment->handed_over_version, record.version) != record.version) handovers_.add_record(record);
  }

  void update_links(Timestamp now) override {
    if (primary_ != nullptr && primary_->is_closing()) end_epoch(MoveCause::connection_closed, now);
    const std::optional<MoveCause> cause = find_move_cause(now);
    const Placement::Decision decision = placement_.choose_gateways(primary_, cause, now);
    const bool is_overdue =
        epoch_ > 0 || move_cause_ != MoveCause::session_start || now > creation_time_ + kFirstDialRepeatDelay;
    const auto is_usable = [this](const DesktopLink& link) {
      return link.is_responsive() && (&link == primary_ || link.has_room());
    };
    if (is_overdue && links_.find_link(is_usable) == nullptr) links_.repeat_slow_dials(now);
    if (primary_ != nullptr) primary_->set_has_standby(decision.has_standby);
    if (cause && decision.destination != nullptr) move_session(*decision.destination, *cause, now);
    if (decision.is_fleet_full) report_state(SessionState::refused, kFleetFullCause, now);
    announce_state(primary_ == nullptr && (decision.is_fleet_full || state_.is_fleet_full));
  }

  /// Returns why the session needs another primary, if it does.
  [[nodiscard]] std::optional<MoveCause> find_move_cause(Timestamp now) const {
    if (primary_ == nullptr) return move_cause_;
    if (primary_->is_reported_failed(now) && !primary_->get_echoes().has_failed()) return MoveCause::client_report;
    if (primary_->get_echoes().is_silent()) return MoveCause::gateway_silent;
    if (pending_move_ && now < pending_move_->expiry_time) return pending_move_->cause;
    // The client may be cut off from every connected gateway, and then needs another one to report through.
    if (!primary_->reaches_peer()) return MoveCause::client_report;
    return std::nullopt;
  }

  void move_session(DesktopLink& destination, MoveCause cause, Timestamp now) {
    const auto& attachment = destination.get_attachment();
    if (!attachment || now < path_wait_deadline_) return;
    if (primary_ != nullptr) {
      // Silence starts the search at once, but counts only after another gateway has kept echoing.
      if (cause == MoveCause::gateway_silent && !primary_->get_echoes().has_failed()) return;
      if (cause == MoveCause::client_report && !primary_->is_reported_failed(now)) return;
      links_.record_failure(*primary_);
      primary_->start_close(CloseReason::session_moved, now);
      end_epoch(cause, now);
    }
    primary_ = &destination;
    epoch_ = std::max(epoch_, highest_client_epoch_) + 1;
    active_connection_id_ = attachment->get_connection_id();
    links_.get_ranking().set_preferred_gateway(std::nullopt);
    // A client that starts soon after the desktop may replace one that never attached.
    const bool has_waited = client_->start_time > creation_time_ + 2 * kPacingLimitLifetime;
    if (epoch_ == 1)
      pacing_limit_ =
          create_startup_limit(has_waited ? client_->start_time : std::min(creation_time_, client_->start_time));
    path_.pacing_limit = pacing_limit_;
    path_.pacing_limit.expiry_time += destination.get_clock().get_earliest_gateway_time(now) - now;
    const Activate activation{
        .epoch = epoch_, .cause = cause, .connection_id = active_connection_id_, .encoder = encoder_, .path = path_};
    destination.send_heartbeat(now);  // Its acknowledgment opens the replication window for the activation's echo.
    frames_.start_epoch(destination, activation, attachment->client.next_frame_index, get_interruption_reason(cause));
    send_newest_cursor(now);
  }

  void end_epoch(MoveCause cause, Timestamp now) {
    // A gateway that only lost its client is the first choice when the client returns.
    if (primary_ != nullptr && primary_->is_established()) {
      links_.get_ranking().set_preferred_gateway(primary_->get_gateway_id());
    }
    primary_ = nullptr;
    move_cause_ = cause;
    pending_move_.reset();
    frames_.end_epoch();
    report_state(SessionState::connecting, get_enum_name(cause), now);
  }

  void send_newest_cursor(Timestamp now) {
    cursor_retry_time_ = kNever;
    if (primary_ == nullptr || cursor_count_ == 0) return;
    if (cursor_limit_.get_ready_time() > now) {
      cursor_retry_time_ = cursor_limit_.get_ready_time();
      return;
    }
    cursor_limit_.charge_bytes({1}, now);
    primary_->send_message(CursorUpdate{cursor_count_ - 1, cursor_});
  }

  void announce_state(bool is_fleet_full) {
    DesktopState state{get_instance_id(), std::max(epoch_, highest_client_epoch_), state_.version,
                       input_.get_stream_id(), is_fleet_full};
    for (const DesktopLink& link : links_) {
      if (&link == primary_ || link.is_candidate()) state.candidates.push_back(link.get_gateway_id());
    }
    if (state != state_) {
      state_ = std::move(state);
      ++state_.version;
    }
    for (DesktopLink& link : links_) link.announce_state(state_);
  }

  /// Returns whether a closing desktop may still find its client.
  [[nodiscard]] bool poll_client_search(Timestamp now) {
    // Only a gateway that answers can tell that the client is absent.
    const bool is_client_absent = links_.find_link(&DesktopLink::is_responsive) != nullptr &&
                                  links_.find_link(&DesktopLink::reaches_peer) == nullptr;
    if (!client_search_deadline_ || !is_client_absent) client_search_deadline_ = now + kClientSearchTimeout;
    // A restarted desktop may have a client that it has not met yet.
    const bool has_client = client_ ? !client_->has_ended : move_cause_ == MoveCause::desktop_restarted;
    return has_client && now < *client_search_deadline_;
  }

  /// The end is announced through every gateway, because the primary may have just failed. The search for the
  /// client continues until it has confirmed every outcome, or until kClientSearchTimeout.
  bool settle_session(CloseReason reason, Timestamp now) override {
    frames_.flush_frames(now);
    frames_.end_epoch();
    if (reason == CloseReason::session_closed) {
      const SessionEnd end{frames_.get_next_index(),
                           primary_ != nullptr ? LossReason::connection_lost : get_interruption_reason(move_cause_)};
      for (DesktopLink& link : links_) link.announce_end(frames_.get_losses(), end);
      if (frames_.has_unacknowledged_frames() && poll_client_search(now)) {
        announce_state(placement_.choose_gateways(primary_, find_move_cause(now), now).is_fleet_full);
        return false;
      }
    }
    if (primary_ != nullptr) primary_->start_close(reason, now);
    return primary_ == nullptr;
  }

  [[nodiscard]] Timestamp get_role_timeout() const override {
    return std::min(
        {frames_.get_next_timeout(), input_.get_next_timeout(), cursor_retry_time_, stall_grants_.get_next_timeout()});
  }

  void handle_role_timeout(Timestamp now) override {
    frames_.handle_timeout(now);
    const std::optional<KeyframeGrant> grant = stall_grants_.poll_grant(now);
    if (grant && primary_ != nullptr) handle_keyframe_grant(*primary_, *grant, now);
    if (now >= cursor_retry_time_) send_newest_cursor(now);
    const std::optional<InputAcknowledgment> acknowledgment = input_.handle_timeout(now);
    if (acknowledgment && primary_ != nullptr) primary_->send_peer_message(PeerChannel::control, *acknowledgment);
  }

  Timestamp creation_time_;
  DesktopObserver& observer_;
  EncoderCapabilities encoder_;
  FrameSender frames_;
  StallGrantTimer stall_grants_;
  InputReceiver input_;
  Placement placement_;
  MoveCause move_cause_;       // Of the current epoch, or of the next one while there is no primary.
  Timestamp disconnect_time_;  // When a primary last lost its client.
  std::optional<PendingMove> pending_move_;
  ConnectionId active_connection_id_ = 0;
  std::optional<ClientInstance> client_;
  Epoch highest_client_epoch_ = 0;
  PathEstimate path_;
  PacingLimit pacing_limit_;
  WireRate copied_capacity_;
  bool is_copy_from_startup_ = false;
  Timestamp path_copy_time_ = Timestamp::min();
  std::optional<Timestamp> path_wait_deadline_;
  std::optional<Timestamp> client_search_deadline_;
  PayloadRate rate_target_;
  DesktopState state_;
  ByteVector cursor_;
  std::uint64_t cursor_count_ = 0;
  Timestamp cursor_retry_time_ = kNever;
  TokenBucket cursor_limit_ = create_message_limit();
  TokenBucket audio_limit_ = create_message_limit();
};

}  // namespace

std::unique_ptr<DesktopSession> create_desktop_session(const EndpointConfig& config, EncoderCapabilities encoder,
                                                       EndpointIo& io, DesktopObserver& observer, Timestamp now) {
  return std::make_unique<DesktopStateMachine>(config, encoder, io, observer, now);
}

}  // namespace vuora
