"""TLS contexts with the pre-shared keys of docs/formats/rpc.md. Python's ssl module lacks them before 3.13."""

import ctypes
import hashlib
import hmac
import ssl
from ctypes import c_char_p, c_uint, c_void_p

LIBSSL = ctypes.CDLL("libssl.so.3")


def copy_key(token, output_address):
    key = hashlib.sha256(token.encode()).digest()
    ctypes.memmove(output_address, key, len(key))
    return len(key)


def make_context(protocol, set_callback, callback):
    context = ssl.SSLContext(protocol)
    context.check_hostname = False
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The SSL_CTX pointer is the first field after the object's header.
    handle = c_void_p.from_address(id(context) + object.__basicsize__)
    assert LIBSSL.SSL_CTX_set_ciphersuites(handle, b"TLS_AES_128_GCM_SHA256") == 1
    # OpenSSL compares this context with that of the key, which is empty.
    assert LIBSSL.SSL_CTX_set_session_id_context(handle, b"", 0) == 1
    set_callback(handle, callback)
    context.key_callback = callback  # Keeps the callback alive.
    return context


def make_client_context(token, timeline=0):
    identity = f"{timeline:016x}/{hmac.digest(token.encode(), b'identity', 'sha256').hex()[:16]}\0".encode()

    @ctypes.CFUNCTYPE(c_uint, c_void_p, c_char_p, c_void_p, c_uint, c_void_p, c_uint)
    def provide_key(_ssl, _hint, identity_address, _max_identity_bytes, key_address, _max_key_bytes):
        ctypes.memmove(identity_address, identity, len(identity))
        return copy_key(token, key_address)

    return make_context(ssl.PROTOCOL_TLS_CLIENT, LIBSSL.SSL_CTX_set_psk_client_callback, provide_key)


def make_server_context(get_token):
    """get_token receives the timeline that a client names."""

    @ctypes.CFUNCTYPE(c_uint, c_void_p, c_char_p, c_void_p, c_uint)
    def provide_key(_ssl, identity, key_address, _max_key_bytes):
        return copy_key(get_token(int(identity.split(b"/")[0], 16)), key_address)

    context = make_context(ssl.PROTOCOL_TLS_SERVER, LIBSSL.SSL_CTX_set_psk_server_callback, provide_key)
    context.num_tickets = 0
    return context
