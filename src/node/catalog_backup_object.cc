#include "node/catalog_backup_object.h"

#include "common/crypto.h"

namespace baton::node {
namespace {

constexpr std::string_view kFormatHeader = "baton catalog backup 1\n";

/// The records contain passwords, which the bucket's other readers must not learn.
std::string get_encryption_secret(const rpc::ClusterSecret& secret) {
  return secret.derive_secret("catalog backup");
}

}  // namespace

StatusOr<CatalogBackup> read_backup(const node::Node& node) {
  if (!node.object_store) return absl::NotFoundError("this controller has no object_store settings");
  ASSIGN_OR_RETURN(const object_store::Object object, node.object_store->get(kCatalogBackupKey));
  CatalogBackup backup{.etag = object.etag};
  for (const rpc::ClusterSecret& secret : node.secret.list_accepted_secrets()) {
    if (!object.content.starts_with(kFormatHeader)) break;
    if (const auto content =
            decrypt_bytes(get_encryption_secret(secret), object.content.substr(kFormatHeader.size()))) {
      RETURN_IF_ERROR(decode_stored_message(*content, backup.snapshot));
      return backup;
    }
    backup.has_second_secret = true;
  }
  return make_error(StatusCode::kDataLoss,
                    "object {} is damaged, has an unknown format or belongs to a cluster with another secret",
                    kCatalogBackupKey);
}

Status store_backup(const node::Node& node, const proto::CatalogSnapshot& snapshot,
                    const std::optional<std::string>& expected_etag) {
  const std::string content = std::string(kFormatHeader) + encrypt_bytes(get_encryption_secret(node.secret),
                                                                         encode_stored_message(snapshot));
  const auto etag = node.object_store->put_conditionally(kCatalogBackupKey, content, expected_etag);
  if (absl::IsFailedPrecondition(etag.status()))
    return make_error(StatusCode::kAborted, "object {} was replaced concurrently", kCatalogBackupKey);
  return etag.status();
}

}  // namespace baton::node
