#pragma once

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include "proxy/session/client_session.h"

// Tests write messages as words of the form TYPE or TYPE:BODY, such as "T D C:SELECT Z:I". In replies,
// E:SQLSTATE is an error and F:SQLSTATE a fatal one.

namespace baton::proxy {

inline std::string encode_words(const std::string& words) {
  std::string bytes;
  for (const absl::string_view word : absl::StrSplit(words, ' ', absl::SkipEmpty())) {
    const std::string body(word.substr(std::min<size_t>(2, word.size())));
    if ((word[0] == 'E' || word[0] == 'F') && !body.empty()) {
      bytes += encode_error(word[0] == 'E' ? "ERROR" : "FATAL", body, "text");
    } else {
      bytes += encode_message(word[0], body.empty() || word[0] == 'Z' ? body : body + '\0');
    }
  }
  return bytes;
}

inline std::string decode_words(std::string_view bytes) {
  std::vector<std::string> words;
  while (!bytes.empty()) {
    char type = bytes[0];
    std::string_view body = bytes.substr(kMessageHeaderBytes, load_uint32(&bytes[1]) - kLengthBytes);
    bytes.remove_prefix(kMessageHeaderBytes + body.size());
    if (type == 'E' && find_error_field(body, error_field::kSeverity) == "FATAL") type = 'F';
    if (type == 'E' || type == 'F') body = find_error_field(body, error_field::kSqlState);
    body = body.substr(0, body.find('\0'));
    words.push_back(body.empty() ? std::string(1, type) : fmt::format("{}:{}", type, body));
  }
  return absl::StrJoin(words, " ");
}

/// An established session on the primary of a log with one keeper.
class SessionFixture : public testing::Test,
                       private consensus::TermCheck::Output,
                       private ClientSession::Output {
 protected:
  using Phase = ClientSession::Phase;
  static constexpr size_t kWindowBytes = 256 * kKiB;
  static constexpr Lsn kEndLsn{100};

  SessionFixture() {
    log_state_.set_timeline(1);
    log_state_.set_keeper_id(keeper_id_);
    log_state_.set_status(proto::LogState::ACTIVE);
    log_state_.mutable_configuration()->add_members()->set_id(keeper_id_);
    start_next_term();
    attach();
    session_.handle_state_change({"role", "app"});
    send_open_reply();
    EXPECT_EQ(read_client(), "R K Z:I");
  }

  void start_next_term() {
    log_state_.set_term(log_state_.term() + 1);
    primary_ = &term_check_.add_primary(TimelineId(1), Term(log_state_.term()), log_state_.configuration());
    term_check_.handle_connect(keeper_id_);
    term_check_.handle_state(keeper_id_, log_state_);
  }
  void attach() { session_.attach(log_state_.term(), &term_check_, primary_); }
  void send_open_reply() {
    session_.handle_reply(
        {.bytes = encode_words("K Z:I"), .portability = portability_, .consumed_input_bytes = 0});
    confirm_tickets();
  }
  void confirm_tickets() {
    term_check_.ping_all_keepers(TimePoint());
    term_check_.handle_pong(keeper_id_, last_ping_id_, TimePoint());
    session_.release_replies();
  }

  void send_request(const std::string& words) { session_.handle_client_bytes(encode_words(words)); }
  /// A reply that ends with ReadyForQuery consumes the input through `terminator_count` Syncs and Queries.
  void send_reply(const std::string& words, Lsn dependency_lsn = {}, int terminator_count = 1) {
    const std::string bytes = encode_words(words);
    ReplyChunk chunk{.bytes = bytes, .dependency_lsn = dependency_lsn, .portability = portability_};
    for (int count = 0; words.find("Z:") != std::string::npos && count < terminator_count;) {
      const char type = compute_input_.at(consumed_bytes_);
      count += type == frontend::kSync || type == frontend::kQuery ? 1 : 0;
      chunk.consumed_input_bytes = consumed_bytes_ += 1 + load_uint32(&compute_input_[consumed_bytes_ + 1]);
    }
    session_.handle_reply(chunk);
  }
  /// Returns what the client receives once `reply` has passed the term check.
  std::string deliver_reply(const std::string& reply, int terminator_count = 1) {
    send_reply(reply, {}, terminator_count);
    confirm_tickets();
    return read_client();
  }
  void run_request(const std::string& request, const std::string& reply) {
    send_request(request);
    EXPECT_EQ(read_compute(), request);
    EXPECT_EQ(deliver_reply(reply), reply);
  }

  std::string read_client() {
    std::string words = decode_words(session_.get_client_output());
    session_.consume_client_output(session_.get_client_output().size());
    return words;
  }
  std::string read_compute() {
    return decode_words(compute_input_.substr(std::exchange(read_bytes_, compute_input_.size())));
  }

  /// The keys of `records` count requests from the first one of the attachment.
  void crash_compute(const std::map<uint64_t, RequestOutcome>& records = {}) {
    start_next_term();
    session_.handle_compute_loss();
    TermOutcome outcome{.end_lsn = kEndLsn, .has_crashed = true};
    for (const auto& [index, record] : records)
      outcome.requests[{session_.get_session_key(), first_request_number_ + index}] = record;
    session_.handle_outcome(outcome);
  }
  /// Returns the input of the successor.
  std::string move_session() {
    EXPECT_TRUE(session_.needs_compute());
    attach();
    send_open_reply();
    return read_compute();
  }

  consensus::TermCheck term_check_{*this};
  consensus::TermCheck::Primary* primary_ = nullptr;
  ClientSession session_{*this, {.window_bytes = kWindowBytes}};
  Portability portability_ = Portability::kPortable;
  PortableState::Entries opened_state_;
  std::string compute_input_;
  std::vector<uint64_t> cancelled_indexes_;
  size_t returned_credit_bytes_ = 0;
  bool has_close_message_ = false;

 private:
  void send_watch(const std::string&, const proto::WatchLogsRequest&) override {}
  void send_ping(const std::string&, const proto::Ping& ping) override { last_ping_id_ = ping.id(); }
  void report_progress(const consensus::TermCheck::Primary&) override {}

  void send_open(uint64_t next_request_number, const PortableState::Entries& state) override {
    first_request_number_ = next_request_number;
    opened_state_ = state;
    compute_input_.clear();
    cancelled_indexes_.clear();
    read_bytes_ = consumed_bytes_ = 0;
  }
  void send_data(std::string_view bytes) override { compute_input_ += bytes; }
  void send_cancel(uint64_t request_number) override {
    cancelled_indexes_.push_back(request_number - first_request_number_);
  }
  void send_credit(size_t size_bytes) override { returned_credit_bytes_ += size_bytes; }
  void send_close() override { has_close_message_ = true; }
  void report_error(std::string_view) override {}

  const std::string keeper_id_ = "keeper";
  proto::LogState log_state_;
  uint64_t last_ping_id_ = 0;
  uint64_t first_request_number_ = 0;
  size_t read_bytes_ = 0;
  size_t consumed_bytes_ = 0;
};

}  // namespace baton::proxy
