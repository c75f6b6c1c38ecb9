#include "rpc/encrypted_message.h"

#include "common/crypto.h"
#include "common/file.h"

namespace baton::rpc {

std::string encrypt_message(EncryptedFormat format, const ClusterSecret& secret,
                            const google::protobuf::Message& message) {
  return std::string(format.header) +
         encrypt_bytes(secret.derive_secret(format.purpose), encode_stored_message(message));
}

StatusOr<size_t> decrypt_message(EncryptedFormat format, const std::vector<ClusterSecret>& secrets,
                                 std::string_view content, google::protobuf::Message& message) {
  for (size_t index = 0; index < secrets.size() && content.starts_with(format.header); ++index) {
    const auto plaintext =
        decrypt_bytes(secrets[index].derive_secret(format.purpose), content.substr(format.header.size()));
    if (!plaintext) continue;
    RETURN_IF_ERROR(decode_stored_message(*plaintext, message));
    return index;
  }
  return absl::DataLossError(
      "it is damaged, has an unknown format or belongs to a cluster with another secret");
}

}  // namespace baton::rpc
