#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace baton::rpc {

using TlsContext = std::shared_ptr<SSL_CTX>;

/// Returns a context for TLS 1.2 and later, without a key, renegotiation or session resumption.
TlsContext make_tls_context();

/// One end of a TLS connection, for RPC, PostgreSQL clients and HTTP alike. It never blocks, and performs I/O
/// only through its Socket.
class TlsConnection {
 public:
  class Socket {
   public:
    virtual ~Socket() = default;
    /// Both return the number of bytes transferred, which is 0 if the socket is not ready or has ended.
    virtual size_t read_socket(std::span<char> output) = 0;
    virtual size_t write_socket(std::string_view data) = 0;
  };

  /// Why an operation has made no progress.
  enum class StopReason : uint8_t { kNeedsInput, kNeedsOutput, kClosedByPeer, kFailed };

  TlsConnection(const TlsContext& context, bool is_server, Socket& socket);
  TlsConnection(const TlsConnection&) = delete;
  ~TlsConnection();

  /// Returns whether the handshake is complete. read and write advance it too.
  bool advance_handshake();
  /// Both transfer at most one record, and return its plaintext's size or 0.
  size_t read(std::span<char> output);
  /// After a result of 0, the next call must start with the same bytes.
  size_t write(std::string_view data);
  void send_close_alert();

  /// These describe the latest operation that returned false or 0.
  [[nodiscard]] StopReason get_stop_reason() const { return stop_reason_; }
  [[nodiscard]] std::string_view get_error_text() const { return error_text_; }

  [[nodiscard]] bool is_established() const;
  [[nodiscard]] bool has_buffered_input() const;
  [[nodiscard]] SSL* get_handle() const { return ssl_; }

 private:
  bool check_result(int result);

  SSL* ssl_;
  StopReason stop_reason_ = StopReason::kNeedsInput;
  const char* error_text_ = "closed";
};

}  // namespace baton::rpc
