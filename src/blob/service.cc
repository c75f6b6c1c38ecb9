#include "blob/service.h"

#include "blob/s3_api.h"
#include "node/http_endpoint.h"
#include "node/node_options.h"
#include "rpc/server.h"

namespace baton::blob {
namespace {

class BlobService : public node::Service {
 public:
  explicit BlobService(Settings& settings)
      : s3_address_(to_string(node::read_address(settings, "s3_listen"))),
        access_{settings.get_string("bucket", "baton"), settings.get_required_string("access_key"),
                settings.get_required_string("secret_key")},
        // Saves the CPU time of TLS. Off, since tenants' data would cross the network in the clear; turn it
        // on only on a trusted network (journal/internal-encryption.md).
        allows_unencrypted_(settings.get_boolean("allow_unencrypted", false)) {}

  Status start(node::Node& node) override {
    ASSIGN_OR_RETURN(auto listener, rpc::open_listener(node.executor, s3_address_));
    ASSIGN_OR_RETURN(const std::shared_ptr<Bucket> bucket, Bucket::open(node.data_directory));
    const auto faults = std::make_shared<FaultSettings>();
    ASSIGN_OR_RETURN(http::TlsContext tls_context, node::derive_tls_context(node));
    http::start_server(std::move(listener), kS3Limits, make_s3_handler(bucket, access_, faults),
                       {std::move(tls_context), allows_unencrypted_});
    node.router->add_handler<proto::SetBlobFaultsRequest>(
        [faults](const rpc::Responder& responder, proto::SetBlobFaultsRequest&& request, std::string_view) {
          if (const Status status = faults->update_faults(request); !status.ok())
            return responder.fail(status);
          spdlog::info("injected faults: {}", faults->get_faults().ShortDebugString());
          responder.reply(proto::Empty());
        });
    return OkStatus();
  }

 private:
  std::string s3_address_;
  BucketAccess access_;
  bool allows_unencrypted_;
};

}  // namespace

std::unique_ptr<node::Service> make_service(Settings& settings) {
  return std::make_unique<BlobService>(settings);
}

}  // namespace baton::blob
