// The messages of a client and its compute, interleaved with the events of swaps.

#include "proxy/session/client_session.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

using namespace std::string_literals;
using proxy::ClientSession;

enum class Event : uint8_t {
  kClientBytes,
  kReply,
  kConfirmation,
  kLoss,
  kHandover,
  kCancel,
  kSessionEnd,
  kClientRead,
  kCount
};

/// Drives a session on a replica, or on the primary of a log with one keeper.
class SessionDriver final : ClientSession::Output, consensus::TermCheck::Output {
 public:
  explicit SessionDriver(bool is_replica) {
    if (is_replica) return;
    proto::LogState state;
    state.set_timeline(1);
    state.set_term(1);
    state.set_keeper_id(keeper_id_);
    state.set_status(proto::LogState::ACTIVE);
    state.mutable_configuration()->add_members()->set_id(keeper_id_);
    primary_ = &term_check_.add_primary(TimelineId(1), Term(1), state.configuration());
    term_check_.handle_connect(keeper_id_);
    term_check_.handle_state(keeper_id_, state);
  }

  void handle_event(Event event, std::string_view bytes) {
    if (session_.needs_compute())
      session_.attach(kSessionKey, primary_ != nullptr ? &term_check_ : nullptr, primary_);
    switch (event) {
      case Event::kClientBytes:
        return session_.handle_client_bytes(bytes);
      case Event::kReply:
        return session_.handle_reply(
            {.bytes = bytes,
             .consumed_input_bytes = bytes.starts_with('Z') ? std::optional(sent_bytes_) : std::nullopt});
      case Event::kConfirmation:
        term_check_.ping_all_keepers(TimePoint());
        if (primary_ != nullptr) term_check_.handle_pong(keeper_id_, ping_id_, TimePoint());
        return session_.release_replies();
      case Event::kLoss:
        session_.handle_compute_loss();
        return resolve_request(bytes);
      case Event::kHandover:
        return session_.handle_handover();
      case Event::kCancel:
        return session_.handle_cancel_request();
      case Event::kSessionEnd:
        session_.handle_session_closed();
        if (session_.is_interrupted()) session_.confirm_interruption();
        return resolve_request(bytes);
      default:
        session_.take_refusal();
        return session_.consume_client_output(session_.get_client_output().size());
    }
  }

  [[nodiscard]] bool is_established() const { return session_.is_established(); }

 private:
  static constexpr uint64_t kSessionKey = 1;

  /// Unless `logged_reply` is empty, the first request of the attachment has committed.
  void resolve_request(std::string_view logged_reply) {
    proxy::TermOutcome outcome;
    if (!logged_reply.empty())
      outcome.requests[{kSessionKey, first_request_number_}] = {.has_commit = true,
                                                                .reply = std::string(logged_reply)};
    session_.handle_outcome(outcome);
  }

  void send_open(uint64_t next_request_number, const proxy::PortableState::Entries&) override {
    first_request_number_ = next_request_number;
    sent_bytes_ = 0;
  }
  void send_data(std::string_view bytes) override { sent_bytes_ += bytes.size(); }
  void send_cancel(uint64_t) override {}
  void send_credit(size_t) override {}
  void send_close() override {}
  void report_error(std::string_view) override {}

  void send_watch(const std::string&, const proto::WatchLogsRequest&) override {}
  void send_ping(const std::string&, const proto::Ping& ping) override { ping_id_ = ping.id(); }
  void report_progress(const consensus::TermCheck::Primary&) override {}

  const std::string keeper_id_ = "keeper";
  consensus::TermCheck term_check_{*this};
  consensus::TermCheck::Primary* primary_ = nullptr;
  ClientSession session_{*this, {.window_bytes = kMiB}};
  uint64_t ping_id_ = 0;
  uint64_t first_request_number_ = 0;
  uint64_t sent_bytes_ = 0;
};

/// The first byte selects a replica if it is odd. Each event follows as its kind, a size and that many bytes.
bool track_session(std::string_view input) {
  if (input.empty()) return false;
  SessionDriver driver(input[0] % 2 != 0);
  for (input.remove_prefix(1); input.size() >= 2;) {
    const std::string_view bytes = input.substr(2, static_cast<uint8_t>(input[1]));
    driver.handle_event(Event(static_cast<uint8_t>(input[0]) % static_cast<uint8_t>(Event::kCount)), bytes);
    input.remove_prefix(2 + bytes.size());
  }
  return driver.is_established();
}

std::vector<std::string> make_sessions() {
  std::string events;
  const auto add_event = [&](Event event, const std::string& bytes) {
    events += std::string{static_cast<char>(event), static_cast<char>(bytes.size())} + bytes;
  };
  for (const Event end : {Event::kHandover, Event::kLoss, Event::kSessionEnd}) {
    add_event(Event::kReply, proxy::encode_message('K', "12345678"));
    add_event(Event::kReply, proxy::encode_message('Z', "I"));
    add_event(Event::kConfirmation, "");
    for (const char type : "QEHSc"s) add_event(Event::kClientBytes, proxy::encode_message(type, ""));
    for (const char type : end == Event::kSessionEnd ? "GCNE"s : "C"s)
      add_event(Event::kReply, proxy::encode_message(type, "SFATAL\0VFATAL\0C57P01\0Mcause\0\0"s));
    add_event(end, "");
    add_event(Event::kConfirmation, "");
  }
  return {'\0' + events, '\1' + events};
}

}  // namespace

const Target kSessionMessageTarget = {track_session, make_sessions};

}  // namespace baton::fuzz
