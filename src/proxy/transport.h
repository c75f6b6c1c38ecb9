#pragma once

#include <openssl/ssl.h>
#include <sys/epoll.h>

#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "common/file.h"
#include "common/units.h"

namespace baton::proxy {

using TlsContext = std::shared_ptr<SSL_CTX>;

/// Loads a PEM certificate chain and its key for serving TLS 1.2 and later.
StatusOr<TlsContext> load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file);

/// Returns the client context for computes. It accepts any certificate: the caller checks the public key.
const TlsContext& get_compute_tls_context();

/// Sends keepalive probes after `idle_seconds`, and fails the socket after 2.5 times that.
void enable_keepalive(int socket, int idle_seconds);

/// The events that a Transport needs, besides EPOLLOUT while it is not writable.
inline constexpr uint32_t kTransportEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;

/// A client's non-blocking socket, with or without TLS, for edge-triggered readiness events. A short transfer
/// proves that the socket is drained or full, so no system call follows until the next event.
class Transport {
 public:
  /// Disables Nagle's algorithm and enables keepalive probes after `keepalive_idle_seconds`.
  Transport(FileDescriptor socket, int keepalive_idle_seconds);
  Transport(const Transport&) = delete;

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  /// Takes EPOLL* flags.
  void handle_events(uint32_t events);

  /// Both return the number of bytes transferred, which is 0 if the socket is not ready or has ended.
  size_t read(std::span<char> output);
  /// After a partial write, the next one must start with the remaining bytes.
  size_t write(std::string_view data);

  [[nodiscard]] bool can_read() const { return (is_readable_ || has_buffered_input_) && !has_input_ended_; }
  [[nodiscard]] bool is_writable() const { return is_writable_; }
  [[nodiscard]] bool has_input_ended() const { return has_input_ended_; }
  /// Whether a write failed or the connection was reset. Input that arrived earlier can still be read.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  void shutdown_output();
  /// Fails the transport once its peer has left output unacknowledged for as long as keepalive allows: TCP
  /// sends no keepalive probe meanwhile, and retransmits for 15 minutes. Returns whether it has done so.
  /// Usually makes no system call.
  bool detect_vanished_peer(Duration elapsed);

  /// Starts a TLS connection, whose handshake advance_handshake then performs.
  void start_tls(const TlsContext& context, bool is_server = true);
  enum class TlsProgress { kComplete, kNeedsInput, kNeedsOutput, kFailed };
  TlsProgress advance_handshake();
  [[nodiscard]] bool is_encrypted() const { return tls_ != nullptr; }
  /// Returns null without TLS.
  [[nodiscard]] const SSL* get_tls() const { return tls_.get(); }
  /// Returns the raw Ed25519 key that the peer has proved to own, or an empty string.
  [[nodiscard]] std::string get_peer_public_key() const;
  /// Returns the hash of this end's certificate to which SCRAM binds (tls-server-end-point of RFC 5929). It
  /// is empty without TLS, and for a signature algorithm that defines no hash.
  [[nodiscard]] std::string get_channel_binding() const;

 private:
  static const BIO_METHOD* get_bio_method();
  size_t read_socket(std::span<char> output);
  size_t write_socket(std::string_view data);
  size_t send_bytes(std::string_view data);
  /// Encrypts several records for one system call. Returns their plaintext size once all are sent, else 0.
  size_t write_record_batch(std::string_view data);
  /// Returns whether the failed TLS operation only has to wait for the socket.
  bool check_tls_retry(int result);

  FileDescriptor socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  /// The unsent records of a batch, and the size of the whole batch's plaintext, which is 0 without one.
  std::string batch_records_;
  size_t batch_plaintext_bytes_ = 0;
  const Duration silence_timeout_;
  Duration next_check_delay_{};
  bool is_readable_ = true;
  bool is_writable_ = true;
  /// The end of the stream raises no further event, so a short read proves nothing after this.
  bool has_peer_closed_ = false;
  bool has_buffered_input_ = false;
  bool has_socket_ended_ = false;
  bool has_input_ended_ = false;
  bool has_failed_ = false;
};

}  // namespace baton::proxy
