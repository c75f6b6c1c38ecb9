#include "rpc/tls_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "common/status.h"

namespace baton::rpc {
namespace {

TlsConnection::Socket& get_socket(BIO* bio) {
  return *static_cast<TlsConnection::Socket*>(BIO_get_data(bio));
}

const BIO_METHOD* get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "baton socket");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* output, size_t capacity, size_t* size_bytes) -> int {
      *size_bytes = get_socket(bio).read_socket({output, capacity});
      BIO_clear_retry_flags(bio);
      if (*size_bytes == 0) BIO_set_retry_read(bio);
      return *size_bytes > 0;
    });
    BIO_meth_set_write_ex(result,
                          [](BIO* bio, const char* data, size_t data_bytes, size_t* size_bytes) -> int {
                            *size_bytes = get_socket(bio).write_socket({data, data_bytes});
                            BIO_clear_retry_flags(bio);
                            if (*size_bytes == 0) BIO_set_retry_write(bio);
                            return *size_bytes > 0;
                          });
    BIO_meth_set_ctrl(result,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return result;
  }();
  return method;
}

/// SSL_get_error would attribute an error of another library in this thread to the connection.
void discard_earlier_errors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

TlsContext make_tls_context() {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  BATON_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // With a peer that prefers P-384, a handshake would take 3 to 4 ms of CPU time.
  BATON_CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") == 1);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  // Reads a record's header and body with one call.
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

TlsConnection::TlsConnection(const TlsContext& context, bool is_server, Socket& socket)
    : ssl_(SSL_new(context.get())) {
  BIO* bio = BIO_new(get_bio_method());
  BATON_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, &socket);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  is_server ? SSL_set_accept_state(ssl_) : SSL_set_connect_state(ssl_);
}

TlsConnection::~TlsConnection() { SSL_free(ssl_); }

bool TlsConnection::advance_handshake() {
  discard_earlier_errors();
  return check_result(SSL_do_handshake(ssl_));
}

size_t TlsConnection::read(std::span<char> output) {
  discard_earlier_errors();
  size_t size_bytes = 0;
  return check_result(SSL_read_ex(ssl_, output.data(), output.size(), &size_bytes)) ? size_bytes : 0;
}

size_t TlsConnection::write(std::string_view data) {
  discard_earlier_errors();
  size_t size_bytes = 0;
  return check_result(SSL_write_ex(ssl_, data.data(), data.size(), &size_bytes)) ? size_bytes : 0;
}

void TlsConnection::send_close_alert() {
  if (SSL_shutdown(ssl_) < 0) ERR_clear_error();
}

bool TlsConnection::is_established() const { return SSL_is_init_finished(ssl_) == 1; }

bool TlsConnection::has_buffered_input() const { return SSL_has_pending(ssl_) == 1; }

bool TlsConnection::check_result(int result) {
  if (result == 1) return true;
  switch (SSL_get_error(ssl_, result)) {
    case SSL_ERROR_WANT_READ:
      stop_reason_ = StopReason::kNeedsInput;
      break;
    case SSL_ERROR_WANT_WRITE:
      stop_reason_ = StopReason::kNeedsOutput;
      break;
    case SSL_ERROR_ZERO_RETURN:
      stop_reason_ = StopReason::kClosedByPeer;
      break;
    default:
      stop_reason_ = StopReason::kFailed;
      if (const char* text = ERR_reason_error_string(ERR_get_error())) error_text_ = text;
      ERR_clear_error();
  }
  return false;
}

}  // namespace baton::rpc
