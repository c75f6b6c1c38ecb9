// The SCRAM messages of an unauthenticated client, and the verifier that a tenant stores.

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>

#include "proxy/login/scram.h"
#include "targets.h"

namespace baton::fuzz {
namespace {

using namespace std::string_literals;

constexpr int kKeepaliveIdleSeconds = 10;
constexpr Duration kExchangeTimeout = 10s;

Task<Status> run_server(FileDescriptor socket, proxy::ScramVerifier verifier, Deadline deadline) {
  proxy::AsyncSocket client(co_await asio::this_coro::executor, std::move(socket), kKeepaliveIdleSeconds);
  CO_ASSIGN_OR_RETURN(const proxy::ScramProof proof,
                      co_await proxy::receive_proof(&client, verifier, deadline));
  BATON_CHECK(!proxy::is_valid_proof(proof, verifier));
  co_return OkStatus();
}

/// Replaces NONCE in `final_message` by the server's nonce attribute.
Task<Status> run_client(FileDescriptor socket, std::string first_message, std::string final_message,
                        Deadline deadline) {
  proxy::AsyncSocket server(co_await asio::this_coro::executor, std::move(socket), kKeepaliveIdleSeconds);
  for (const std::string* message : {&first_message, &final_message}) {
    CO_ASSIGN_OR_RETURN(const proxy::Message request, co_await server.read_message(deadline));
    const std::string nonce = request.body.substr(0, request.body.find(',')).substr(sizeof(uint32_t));
    const std::string body = absl::StrReplaceAll(*message, {{"NONCE", nonce}});
    CO_RETURN_IF_ERROR(
        co_await server.write_bytes(proxy::encode_message(proxy::frontend::kPassword, body), deadline));
  }
  co_return OkStatus();
}

/// The input has three lines: the verifier and the client's two messages.
bool run_exchange(std::string_view input) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(input), absl::MaxSplits('\n', 2));
  const auto verifier = proxy::parse_scram_verifier(lines[0]);
  if (lines.size() != 3 || !verifier.ok()) return false;
  std::array<int, 2> sockets{};
  BATON_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0);
  const Deadline deadline{Clock::now() + kExchangeTimeout};
  std::vector<Task<Status>> tasks;
  tasks.push_back(run_server(FileDescriptor(sockets[0]), *verifier, deadline));
  tasks.push_back(run_client(FileDescriptor(sockets[1]), lines[1], lines[2], deadline));
  asio::io_context context;
  return run_until_complete(context, await_all(std::move(tasks)))[0].ok();
}

std::vector<std::string> make_exchanges() {
  const std::string key = std::string(43, 'A') + '=';
  return {fmt::format("SCRAM-SHA-256$4096:c2FsdA==${0}:{0}\n{1}\nc=biws,NONCE,p={0}", key,
                      "SCRAM-SHA-256\0\0\0\0\13n,,n=,r=abc"s)};
}

}  // namespace

const Target kScramTarget = {run_exchange, make_exchanges};

}  // namespace baton::fuzz
